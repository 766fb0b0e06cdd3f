# 2662. Verify sums of shares on the pool

## The problem

At 250,000 transactions a second on separate machines, the replica's thread was busy for 55 to 75% of the time. With 13 members at 2,000 a second, `perf` gave 42% of it to verifying sums of shares: one pairing for each early certificate, and one for each final one.
Signing shares took 8%, and verifying members' Ed25519 signatures 7%.

## The options

| option | verdict |
|---|---|
| A new kind of job in `safety` | The simulator would play its delay, but every host of a replica and every seed would change. Not built. |
| The verifier may answer that a sum is pending | Chosen. To the certifier that is the same as a share that has not come, which the simulator already plays. A bad sum is verified again on the replica's thread, which finds its signer as before. |

The simulator never answers that a sum is pending, so only tests of real processes run that path.

## The result

Ten members on 32 idle cores, alternately with the parent:

    larkspur bench --members 10 --topology continent --rate 100000 --seconds 5 --round-seconds 1 --seed 7

| | parent | with it |
|---|---|---|
| The replica's thread, cores | 0.25, 0.25, 0.25 | **0.16, 0.16, 0.16** |
| The wait in its queue, ms | 0.18, 0.16, 0.15 | 0.13, 0.13, 0.13 |
| p50/p99, ms | 157/221, 148/199, 152/218 | 160/208, 151/215, 159/207 |
| CPU, µs a transaction | 21.0, 19.5, 19.6 | 20.0, 19.8, 19.6 |

**No gain in latency is shown**, as this replica was far from full. Each run has new keys, and by their stages the two slower runs with the change had a leader in another region. It has not been timed with 31 members.

## What is left

Shares are still signed on that thread, and members' signatures verified there.

When a region restarts at 250,000 a second, serving its whole batches raises the median from about 290 ms to 350 or more. Spending those bytes from the budget for backlogs would change nothing: each byte of the log earns a server two, which is more than it is asked for.
Pacing them by the budget's rate alone would yield to live traffic, but its least rate is below what returning members need in order to gain on the log. So first measure whether the servers' uplinks queue at all.
