# 3130. A short manual for operators

## The problem

`docs/operate` and `docs/compatibility.md` had 29,700 words by `wc -w`. Each fix had added a sentence, so the steps that stop an operator from signing twice stood among details of mechanisms.
An adopter found no sizing for 250,000 a second, figures that disagreed with the results, and advice on `/livez` that no liveness probe could follow.

## What we did

They now have under 13,000 words, in the same files. We listed each page's reasons, limits, warnings and upgrade steps, and kept those that an operator acts on.

| what | where it is now |
|---|---|
| Tables of flags, and what each metric means | Only in `--help`, and in the metrics' own help. The manual still names every metric that it named, so `deploy/check.py` checks the same ones. |
| Refusals whose message says what to do | Only in the message |
| How repair, pruning, catching up and naming culprits work | Only in the specification, which had them already |
| The ledger's limits, when a follower denies a settlement, and the promises on Ethereum | Moved to the specification: G16, G27 and `spec/ethereum.md`. These are about 650 words. |
| The fields of the `progress` line | Moved to `member/src/progress.rs` |
| The archive's measured speeds | Moved to [650](650-an-archive-that-nobody-trusts.md#the-figures) |

Two things changed in substance:

- **No health check should restart a member.** The old pages said to restart by `/livez`, except after a fork, when that fails too. A supervisor should restart only a process that has exited. The price is that a hung process waits for its alert.
- **The sizing table** has 40,000, 250,000 and 600,000 a second, with the ledger's disks and its longest outage. Its measured values are from [2764](2764/runs.txt) (`f240-spare`, scaled by 25/24, and `up40`) and [2962](2962/runs.txt) (`up40`, `g600`). The recommendations beside them are our judgement, and no committee has run for an hour at these rates.

We rejected merging the pages into one, as error messages and alerts link to their names and anchors.

## How it was checked

With four members on loopback, we followed the set-up and its rehearsal, a follower, an archive, the replacement of a member, a rotation to a remote signer, fewer copies, a new ledger key, ML-DSA, re-anchoring, a new ledger disk, a restore, a lost machine and a restart. We also ran a mirror, keys from a command, SIGUSR1, an old copy of the ledger, an archive's repair, and the local Ethereum chain.
We did not run the steps for systemd, S3, a real chain, a bad sector, abandoning a ledger's copy or an upgrade of the protocol, whose commands did not change.

A second reading against the old pages found about 20 warnings and conditions that the first cut had lost, such as to leave `--mirror` out with only one disk. They are back.
