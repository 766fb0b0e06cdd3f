# 2863. What a message costs in the links

## The problem

With a hundred members, the fixed cost of messages took two of four cores. We meant to cut it in the links and in the replica's loop.

## The profile

This is `perf` of one whole machine of the hundred, with four cores, at 100,000 transactions a second. It is from before acknowledgements were deferred ([2801](2801-deferred-acknowledgements.md)).

| | share of the machine |
|---|---|
| Idle | 31% |
| The machine's tunnel and its virtual network card | 26% |
| The links, in the kernel | 5.8% |
| The links, in our code and its libraries | 6.8% |
| The replica's thread | 10.8% |

No function of the links had over 1.3%, and TLS's cipher had under 0.5%. Sixteen processes on one machine gave the same flat profile, with wake-ups at its top.

## The options

A broadcast was already encoded once, all that waits for a peer already went in one write, and members' signatures were already verified in groups. These gains are only reckoned.

| option | gain at most | why not |
|---|---|---|
| The replica sleeps for 0.3 ms between turns, so that messages wake it less often | 0.08 cores | It adds that to each of about five hops. |
| The links hold small writes for a few milliseconds | Almost none | Writes to one peer are already 11 ms apart on average. |
| Small bundles share the control connection's writes | 0.25 cores, for a third fewer packets | A lost bundle would hold up votes again, and a lane's order would span two connections. |

**Nothing was built.** The machines had 0.9 cores idle, and transactions waited for the window and for full blocks. The cost that is left is for each packet, so only the protocol can cut it, by speaking less often.

## Threads that wait for a core

On 31 machines that were full of checks, the links' threads ran for 0.5 cores and waited for 0.85, and the replica's ran for 0.34 and waited for 0.39. A thread that wakes does not preempt a check that is merely nicer.
So we tried `SCHED_IDLE` for the threads that check, with `chrt`. Four members shared four cores at 30,000 a second, on a busy machine, alternately:

| | p50/p99, ms |
|---|---|
| Nice 5, as now | 157/214, 152/216, 158/270 |
| `SCHED_IDLE` | 175/400, 214/468, 213/527 |

Admission and verdicts wait for checks, so the waiting only moved. It was not tried where a member has a machine to itself.
