# An outside check of epochs, and of the tests that changed with them

## The problem

Members could now close an epoch, but the audit refused a run that spanned a change, so only the product's own checker had judged one. Bundles had new names and batches a new version,
which the upgrade from `df182bc1` had not met under load. A model that wrote none of that code listed the new promises (D90 to D105 of [the promises](../docs/promises.md)), and extended the audit from the specifications.

## How the audit spans a change

The record names hosts and not seats, since members are numbered afresh in each epoch. A host has a seat in each committee that lists its URL, and the audit learns those committees from closing proofs that it verifies itself.
Only seated hosts count toward f. A change excuses nothing but `shutting_down` from a host without a seat. The new checks are `planned_changes` and `true_seat`.
Nine falsified copies of the record of `epochs`, and two of an ordinary record, were each caught by the checks that they aimed at.

The fault player takes the guide's four steps with the real commands. After each change it cuts the power of f members, so that every quorum needs all the others.

## The runs

Both used a release build of `c46cc949`, 4,000 transactions a second, and a development build of the audit. They shared their cores with the whole of CI, at a load average of 120 to 190.
Every window missed B4, and **they say nothing about speed**.

| run | seed | episodes | confirmed | `p2_settles_there` | `p4_answered` | `p4_true_refusal` | cores idle | result |
|---|---|---|---|---|---|---|---|---|
| `upgrade` | 156222784 | 2 | 981,989 | 1,775,187 | 2,073,496 | 227,481 | 2% | Held |
| `epochs` | 339090926 | 14 | 1,136,518 | 1,924,932 | 2,220,130 | 247,607 | 3% | **Failed**: `true_seat` 19 of 4,901, `keeps_confirming` 1 of 45 |

Neither lost or moved a confirmation. `seven` and `member-mirrors` were not played, as no cores came free.

`upgrade` drew a plain kill. Of the customer's payments 214 were confirmed, 139 of them early, one more settled, and 3 were proved dead. All members and the ledger then lost `data`, and recovered from their mirrors.
We did not count the blocks that the released build left unfinished.

`epochs` made five replacements, two additions, two removals, three rotations of one member and two of all. Each of seven cases came twice: no fault, a kill, a wipe, an old disk, a sleeper, a kill with the ledger down, and a power loss of all.

- **`true_seat` found a bug.** The gateway takes a status's epoch from the closing proofs, and its seat from a value that changes only when standby begins. So a leaver claims its old number in the new epoch. Fifteen of the 19 were
  in 1.7 s after one restart with the ledger down. None said that it voted. It is [a known issue](../docs/known-issues.md#wrong-answers-and-lost-data), and `epochs` will fail until it is fixed.
- **The failed window is not explained for certain.** It ended 2 s before a power loss of all, and over 1% of its transactions expired. The two windows before it had p99s of 1.4 and 1.7 s,
  so they were probably still waiting for CPU when the power failed.

## The round that was signed twice

The test of `ledger restore` once saw a round signed again, and was then made to wait until every member had that round. We read the code, and did not repeat that run.
A restored ledger signs nothing until a quorum has called, and each call raises its target before it is counted. So it keeps every round that f+1 members have, which includes every absorbed one.
But a round is served as soon as it closes, and an archive has only absorbed rounds. A round that closed just before the loss can therefore be signed again, as the threat model says of old copies.
That is a little wider than "no member had it": up to f may, if they call late. The threat model now says so. The test waits for nothing again, and requires the newest round that f+1 members have.

## Tests that had been eased

| test | what had happened | now |
|---|---|---|
| A lane full of copies | Deleted, though copies are still written | Restored, with its known issue |
| A member that alone cannot reach the ledger | Replaced by one with a filling disk | Both are kept, with a known issue |
| A backlog waits where it came in | Its bound had become a filter, which 3 seeds of 12 had to pass | Asserted in every run, until the stall ends |
| A member that started midway | Any halt passed | Only the halt at the repeat does |
| The most batches of an idle committee | Pinned to the former interval of 32 ms | Unchanged. Both runs above passed the fault player's idle count at the default. |
| The fuzzer's committee | Its lifetime fell to 250 s, so it never meets the 256 batches of R18 | Unchanged |

## What went wrong in the check

The first attempt at `epochs` ended unaudited at its fourth change. `epoch submit` exits with 1 if every node is down, and the player did not run it again as the guide says. The second attempt had the same seed.
