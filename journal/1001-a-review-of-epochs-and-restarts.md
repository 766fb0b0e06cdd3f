# 1001. A review of epochs and restarts

A model that had written none of it reviewed closing ([820](820-a-replica-enters-an-epoch-from-any-disk.md)), standby and the switch ([840](840-one-process-for-every-epoch.md)).
Within f faults the rules held. What failed was around them: **an operator's mistake could stop the network for good**, because a closed epoch cannot be opened again.

## What was wrong

| what | how we knew | now |
|---|---|---|
| Joiners that had lost their founding disks, as under a late mount, said `standby` and accepted the plan. With a quorum of them nobody may ever sign. | Four real joiners replaced four members. `submit` reported success, and all eight then said `catching_up`. | They accept with the nonce 0, and `submit` counts them (N14). |
| Nothing checked that the next members could reach each other. `setup join` listens on 7100 whatever the entry says. | By following the runbook alone. | Members report the links that they open ahead, and `submit` counts those too. |
| A plan for an older protocol was accepted if that binary was staged. Members hand over only upwards, so all would wait for ever. | By reading. | Refused. |
| A next binary that refuses `member.toml` would end every member at the switch. | By reading. | `epoch sign` has it read the file. |
| A spare ignored its `next_binary`, and fell behind in silence. A member that was stopped during the switch ran the next binary instead. | By reading. | Fixed. The second has no test. |
| With two closing proofs, honest members ban each other. | Twins in the simulator: 6 of 12 seeds. | A known issue. We did not make members look for a rival proof and halt, as retired keys could then stop any later committee. |

We considered letting N8 end a recovery, since its nonce proves that the member has signed nothing in the epoch. But a restart loses the nonce, so the guard was needed anyway.

The runbook tripped a new operator in four more places. `show` did not call the digest by that name. `next_binary` at the end of the file lands in `[tuning]`, and only the log says so.
`curl -f` hides `standby`, which has status 503. The joiner's example had an `https` URL and no word of TLS.

## What held

| run | result |
|---|---|
| 1,500 fresh seeds from 82,000,100,000: 2,987 changes, 3,338 faults at their steps, 195 members that slept through several | No promise broken |
| 1,000 more, changed to have what the drawn ones lack: links of 200 Mbit/s under a flood, Ethereum, ordered streams, rotated real keys, or pruning with 40% forced | Two missed the liveness bound. Both pair `future-log-time` with a lifetime of 1.5 s, under which everything expires. Drawn seeds avoid that pair. |
| Each of the 37 ordinary attacks through two changes and a stalled ledger, by a leaver and a joiner, and by a member that stays | No promise broken |
| Real processes at 500 a second, by the operators' commands: 16 changes in 150 s. At the plan or the close, a member was killed or wiped, all were killed, the ledger was, or a member slept through two more epochs | Every change completed, and all that was confirmed or forced settled. 622 of 75,000 were refused, near the moments when all were killed. |
| The same with a real Byzantine member in every committee: 15 changes in 130 s, 7 attacks | All 65,000 confirmed and settled. The longest gap was 1,081 ms. |
| An upgrade between two binaries, of four members at 5,000 a second on 3 cores, in a development build | A gap of 619 ms, and nothing refused. With the ledger down, 2,623 ms, and 7,643 refused. Nothing went unanswered. |
| The same after 50 s at 15,000 a second on 2 cores, in a release build | A gap of 1,223 ms, and 2,877 of 900,000 refused. None went unanswered. |

The second binary is a copy of the first with its version raised by one byte, as a second build would cost the checks minutes. So no test changes a message or a stored format at an epoch's end.

Byzantine members can still delay a change. A leader may ignore the plan for its term, or strip the nonces from it, which costs the first view. A source can keep a joiner 2 s behind, as that still counts as recent.
Anyone who holds a quorum's signed copies can carry the plan out without `submit`'s checks.

## Restarts and the paused lane

| rule | what f Byzantine members can make it do |
|---|---|
| Retries ([780](780-quick-refusals-filled-slow-links-with-copies.md)), handovers (E6), held starts ([782](782-hold-a-start-until-its-nonce-is-in-the-log.md)), suspicion ([783](783-a-quorum-suspects-a-frozen-leader.md)), repeats ([784](784-a-repeat-costs-one-small-read.md)) | By reading, nothing that those entries do not say. |
| A view without voters (T8) | By claiming to abstain, they make one honest member's loss of *any* peer depose the leader, where it took the loss of the leader. With one silent link, four members went through 8 views in 20 s instead of 3, and p99 was no worse. Ten members showed nothing. That is a fault beyond f, so it stays. |
| The paused lane ([762](762-a-lane-pauses-while-it-is-not-acknowledged.md)) | Withholding acknowledgements alone changes nothing, as it says. Withholding votes too can, if they still answer pings: the lane then goes by a quorum's round trip that no real quorum has. |

One lane of four members is offered 30,000 transactions in 6 s. Three members are 20 ms apart, and one of those is faulty. A cell has how many were confirmed, and their p99 in ms.

| round trip to the fourth | the faulty one is dead | it sends no acknowledgements | nor any votes |
|---|---|---|---|
| 70 ms | all, 200 | all, 107 | all, 150 |
| 200 ms | all, 466 | all, 107 | all, 279 |
| 280 ms | all, 628 | all, 107 | all, 663 |
| 400 ms | all, 985 | all, 107 | 13,195, 5,364 |

That is one seed. We took its last cell for a cliff, but only 2 of 12 runs at that distance collapsed, and none of 12 at 280 ms. We did not trace what separates them, nor rule out the window (L6),
which goes by the same round trip. It is a known issue, far outside the 100 ms that the defaults are for.
