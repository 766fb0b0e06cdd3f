# An outside check of archives, followers' proofs and Ethereum

## The problem

Pruning by an archive, `ledger restore`, followers that serve settlement and the contract had only their authors' tests. A model that wrote none of that code listed their promises
(D96 to D112 of [the promises](../docs/promises.md)), and extended the audit from the specifications.

## How the audit sees them

| question | choice |
|---|---|
| Is the archive whole? | The audit reads the objects with a parser of its own. `archive verify` is code under test. |
| Did anyone prune too soon? | The player looks at the archive four times a second, and logs how far it reaches. Statuses and the ledger's `pruned` are held against that. |
| What has the ledger forgotten? | The recorder's samples were at most a minute or two old, so a new task keeps some of every age. |
| What is final on Ethereum? | The player reads `roundDigest` and `slotOf` at `finalized`, and is the recorder's wallet. An Ethereum client in the audit would have been far more code. |

Seventeen falsified records aim at the six new checks. The runs `archive` and `ethereum` end by falsifying their own.

## What it found at `b206d305`

Seven kinds of run confirmed 22 million transactions. None lost or moved a confirmation, a receipt or a round. These three faults have since been fixed:

- **A follower that was behind said `not_found`** on its settlement port, of what had settled minutes before: 175 times in `ethereum`, after a wipe and after a pause.
- **A ledger that prunes said `expired`** when a settled transaction was forced again: 104 times in `archive`.
- A follower reads a chunk back at its retention, but deletes it only below the history bound. One that the store lost in between was pruned unrepaired.

With the fixes, `archive` on the same seed gave no wrong answer. It missed `keeps_confirming` in 2 of 44 windows and `settles_in_time` once, on three cores of which the hypervisor took 60%.

| run | seed | rate | what else failed, and why |
|---|---|---|---|
| `seven` | 444894959 | 12,000 | 77 of 134 windows were slow, each with a second of at most 18% idle. Our own builds and trials ran beside a part of it. |
| `four` | 649781528 | 12,000 | 37 of 117 were slow, none with over 20% idle. `keeps_confirming` failed for 40 s, while a wiped member fetched the log and half of the cores' time was stolen. The others confirmed 6,500 a second and refused the rest, with no failed view. |
| `epochs` | 355275694 | 4,000 | Only the known `true_seat`. No window was slow, so [the earlier failure](900-an-outside-check-of-epochs.md) of `keeps_confirming` did not recur with spare cores. |
| `attacks` | 321980482 | 500 | Nothing, in 47 attacks. |
| `member-mirrors` | 129625976 | 500 | `p6_returns`: see below. |
| `archive` | 705423897 | 2,000, and then 500 | Slow windows, on full cores. |
| `ethereum` | 648112143 | 2,000 | The same. |

We first took `seven` for a regression, as `0828759e` had left 43% of ten cores idle. In four alternate runs without faults, a member took 0.44 and 0.58 cores, and one of `df182bc1` 0.60 and 0.64.
The hypervisor took 43%, 21%, 16% and 15% of those runs' time, so the comparison is rough. The player now logs that beside each slow window.

Two recoveries are slow, though nothing is lost. With the default lifetime, a wiped member fetches five minutes of log (R18), which took 25 to 75 s at 12,000 a second.
And the episode that empties one directory of every running node took 5 s at first, and 61 s once the ledger had about 600 MB.

## After the fixes, at `b233dd94`

These had fresh seeds, their standard rates, and five or six cores. None lost anything or gave a wrong answer.

| run | seed | episodes | confirmed | slow windows |
|---|---|---|---|---|
| `upgrade` | 1045723457 | 2 | 1,061,851 | 0 of 42 |
| `ethereum` | 943550270 | 18 | 551,417 | 0 of 45 |
| `archive` | 642342792 | 17 | 549,972 | 0 of 43 |
| `epochs` | 449697433 | 15 | 1,173,321 | 12 of 47, all while the run before was checking its falsified records on the same cores |

## What went wrong in the check

- `archive_loses_chunks` first deleted the archive's newest chunks. After an outage those were 40 s old, and the follower and the ledger had already verified them, so three checks failed through no fault of the ledger.
  It now stalls the ledger, and deletes chunks that are not yet due.
- That episode of 61 s cut the power just as the recorder ended, so its last probes found nobody. The recorder now outlasts the last episode.
- The player's wallet skipped transactions of over 4 KiB, so one run with larger payloads forced nothing. A falsified record that passed showed it. It now sends them.
- In a first trial, every node lacked an event of a finalized round for good, after anvil had been reorganised while it mined. We suspect anvil, and could not repeat it. The episode now stops mining first, and fails if a finalized event changes.
