# 2460. A thread for the replica, and one pool

## The problem

On 31 machines at 500,000 a second, 4.2 of a member's threads were waiting for a core, and blocks stretched from 32 to 160 ms. The replica was a task on the links' threads, beside TLS and the hashing of every bundle.
Up to twelve threads checked signatures at its priority, from three separate sets. Their CPU could not be told apart, and no queue recorded its wait.

## What we chose

The replica has a thread. One pool (`member/src/pool.rs`) decodes frames of over 16 KiB, derives, indexes, and checks all clients' signatures. Each kind has a queue and a limit that leaves the others a thread. Checks are 5 nicer than the rest.

| option for the checks | verdict |
|---|---|
| `SCHED_IDLE` | Only it is preempted at once, but any busy process would stop a member's checks. Not built. |
| Nice 10, as in a prototype | A tenth of an ordinary thread's share, and tests and small operators share machines. Not built. |
| Nice 5 | A third. Chosen by that reasoning; we did not time other values. |
| Moving old jobs to ordinary threads | Under overload every job is old, so the priority would vanish when it is needed. Not built. |

A check goes in groups of up to 4,096, but is spread in groups of 1,024 or more while threads are idle, since a block may be waiting.

## What it gained, alone

Ten members on **one** machine of 32 cores without IFMA, alternately with the parent, three times each:

    larkspur bench --members 10 --topology continent --rate R --seconds S --round-seconds 2 --seed 7

| | parent | with it |
|---|---|---|
| 40,000 for 5 s: p50/p99 | 141/179, 141/180, 152/194 | 146/198, 153/199, 162/208 |
| CPU, µs a transaction | 24.8, 23.8, 25.1 | 25.6, 24.9, 27.6 |
| 250,000 for 6 s, which fills every core: p50 | 1,488, 1,654, 1,517 | 1,288, 1,270, 1,238 |
| confirmed, in thousands | 1,177, 1,290, 1,176 | 1,147, 1,117, 1,118 |
| the stage `proposal`, ms | 126, 137, 130 | 90, 91, 69 |
| 450,000 for 6 s: confirmed, in thousands | 1,183, 1,229, 1,193 | 1,144, 1,127, 1,113 |

**The result is mixed.** With every core full, ordering is quicker, but 3 to 13% less is confirmed. At an ordinary load it costs 3 to 10% more CPU, and the median was 6 to 12 ms worse. Each run has new keys and so other leaders, which alone moves the median by 11 ms.
Admission takes 0.85 ms longer, probably as its pause is now a timer of the runtime. A message now wakes a second thread.

This machine is not the case that the change is for: here the checks of ten members fill all cores, so whatever the replicas gain the checks lose. It has to be timed where a member has a machine with some idle cores.

## What was not done

Members' signatures, pairings and adopting still run on the replica's thread. `safety` calls them synchronously, so moving them needs new events there. With ten members the replica now uses 0.21 to 0.23 cores at every load, where it and the links used 0.6 to 0.8.
With 31 it has three times the votes, so measure `larkspur_work_seconds{work="replica"}` there first.

We guessed that larger groups would lower the CPU for each transaction under overload. It rose from 14.2 to 14.8 µs to 14.7 to 15.2. Idle threads still split the groups on a machine whose cores are all busy, which may be why.
