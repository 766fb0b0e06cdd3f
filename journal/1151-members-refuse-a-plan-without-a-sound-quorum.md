# 1151. Members refuse a plan without a sound quorum

## The problem

A joiner that has lost its founding disk may not sign until a quorum commits its nonce. So a quorum of such joiners stops a new epoch for good ([1001](1001-a-review-of-epochs-and-restarts.md)).
They accept a plan with the nonce 0, and `epoch submit` counted those. But a member took the same plan from any other caller of its public port.

## Options

| option | covers | cost |
|---|---|---|
| A member takes a plan only if a quorum accepted it with other nonces | Every honest leader | One comparison, outside the protocol. **Chosen.** |
| The same in `Plan::verify` | A Byzantine leader too | It changes which blocks are valid, so it needs the simulator's campaigns. Not built, and a known issue. |
| Such a joiner refuses to accept | The same, and it deletes the nonce 0 | One wiped spare would then need `--quorum`, which also waives every other acceptance. Not built. |

We first meant to refuse only if over n − q acceptances had the nonce 0, as `submit` does. Six members have a quorum of four, so two such acceptances and two missing ones could still be a quorum without disks.
So a missing acceptance counts as a lost disk.

## What no check of a plan can see

A joiner can lose its disk after it has signed. We tried that with real processes: four joiners accepted a plan to replace four members, and restarted on empty directories.

| step | result |
|---|---|
| `epoch submit` | It succeeded. All four then said `catching_up`, and a submission was refused. |
| `setup join` again | Refused, as these keys had joined before. |
| One founding disk is put back | Still stopped after 15 s: three without disks are a quorum. |
| A second is put back | All four were ready in 1.5 s. A transaction from before the change and one from after it settled at their positions. |

That is safe, because a joiner signs nothing in standby or on an empty disk, so its founding disk has forgotten nothing. [The guide](../docs/operate/changes.md#if-something-fails) now has these steps.
`submit` could narrow this gap if a member's status said that it must recover.

## Admission kept the first committee's limit

A lane holds 480,000 transactions divided by the quorum, and admission lets one client have as many in flight. It took that limit only when the process started, which we found by reading.
After a change from 4 to 31 members it would admit 160,000 for a lane of 22,857, and after the reverse it would refuse bursts that fit. Each epoch now sets the limit. What was admitted stays, and is answered.
