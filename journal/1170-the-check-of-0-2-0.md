# The outside check of 0.2.0

## The problem

The last full check was of `b206d305`, with several runs below their standard rates. No run used a wallet, an SDK's stream, a feed of chosen senders or an auditor's receipt.
A model that wrote none of the product listed what the documents promise beyond the existing rows (D116 to D131), and checked `7123762d`.
[The promises](../docs/promises.md) has the counts, and [the raw reports](1170/reports.tar.xz) can be given to `testing/faults/summary.py`.

## How it ran

Thirteen runs had fresh seeds and their standard rates and lengths, in 25 minutes on 32 cores. First came `seven` on 12 cores, and `four` and `four-with-mirrors` on ten each.
The others followed on five or six each, beside the first three's audits at the lowest priority. A build shared four cores for about ten minutes, also at the lowest priority.

That was too dense. The hypervisor took 22% of the time in the long runs. Without attackers, 280 of 444 windows were slow if it took 20% of some second in them, and 22 of 194 otherwise.
All but two of those 22 had a second with under 15% idle. Those two are unexplained: a p99 of 1,561 ms in `wipe` of `four-with-mirrors`, and of 1,054 ms in `lossy` of `seven`.

## A restored ledger halted

`SEED=63907917 testing/faults/check.sh archive` restored the ledger four times. The fourth came a second after the archive's return from an outage of 31 s.

1. The ledger had settled batch 2,795 in round 169 when it lost both directories.
2. Restoring took 34 s, and ended at batch 2,208 and round 133.
3. Meanwhile the follower filled the archive, and members pruned by it. The two that we looked at ended with nothing below 2,384 and 2,542.
4. A ledger that is catching up takes batches only from posts (G22f). It stayed at 2,208 for the remaining five minutes, and logged no reason. The archive that it was given reached 4,000, and verified as far as we asked, which was 3,786.

We read this from logs and metrics, and have not reproduced it. The manual's remedy is to restore again, which the player does not try. The run's members keep about 12 s of log, so a longer retention makes it rarer.
The fix would be to catch up from the archives too. **It is not fixed, and has no test.**

The audit could read no round, so that run's 541,910 confirmations are unjudged, and are reported as failures.

## The other failures

| run | failure | what we found |
|---|---|---|
| `four`, `seven` | `keeps_confirming`, in one window each | A member was catching up, and the hypervisor took about 60% of the time. Heights kept rising, and members refused the excess. |
| `member-mirrors` | `settles_in_time`, once | Rounds last 1 s, every node was refilling a directory, and the hypervisor took 58%. |
| `attacks` | `stream_order`, 792 times | The examples fall in `reverse-streams`. That check is stricter than D7. The run played 91 of the 108 attacks. |
| `attacks` | Three windows beyond the liveness bound | They were in `overfull`, `forged-bursts` and the last, `large-private-bundles`, where over 1% were never confirmed. The hypervisor took 51% to 60%. |
| `customers-in-epochs` | `epoch_add`, `planned_changes` | A leaver had been wiped, and was to be seated again while another member slept. `epoch submit` rightly refused (N14). The player should not draw that. |
| | `auditors_receipts`, 18 of 20 true ones refused | The player passes no `--closing-proofs`, which `verify` needs after the first epoch. We did not record the error. The altered copies of those 18 show nothing. |

Those three mistakes of the player's remain, as there was no time to run a fix: `stream_order` under that attack, the plan, and the closing proofs.
The episode that empties a directory of every running node took 17, 11 and 55 s, and its repair may take 60.

## Wallets and streams

Through nine changes of committee, two payers that shared a wallet and were killed again and again had 619 orders settled, none twice. None that they were told was cancelled settled.
Every stream kept its order, and the follower's feed gave all 19,996 entries. Only two orders reached a second attempt, as `customers`, with its long outages, was left out.

## What trials on one core found beforehand

They were of `0f172138`, at low rates.

- anvil lacked a finalized block after a reorganisation. The player's readers died, and the audit blamed every later round. We could not repeat it in 37 reorganisations. The readers now wait for the next block.
- An episode that raised an error ended its run before the audit. It now fails the run after the audit, which saved the record of `customers-in-epochs`.
- `control` lost confirmations, as it must. A short `customers` held, with 16 second attempts and 20 receipts.
- `history` missed `settles_in_time` 11 times, with a member away and no idle time. We did not trace that.
