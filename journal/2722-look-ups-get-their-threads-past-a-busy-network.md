# 2722. Look-ups get their threads past a busy network thread

**Problem.** Offered twice its capacity, a follower answered 47% of that capacity, where the target is 90%. [We had blamed](2520-a-look-up-reads-only-its-entry.md#what-failed) the cost of HTTP, and thought that nothing could be done.

**What a profile showed.** It was flat, and by the CPU used, a refusal on one of 8,000 cold connections cost about 70 µs, against 80 for an answer on a warm one. So refusing saved almost nothing. Why was the queue for the disk long at all, when the disk's work is the smaller part?
A finished job passed its permit to a task on the network's runtime, and that task waited behind every ready connection before it could start the next job. The disk's threads idled, the queue aged, and the network's threads then spent their time refusing, which kept them busy.

**Decision.** A look-up that must wait does so on a thread of its own, which only starts jobs. One that need not wait starts its job directly, and needs no task. So the queue is long only if the disk's threads are the limit.

| option | why not |
|---|---|
| Delay each refusal, or allow a longer queue | That would only fit the benchmark's number of connections. |
| Let a job's thread take more jobs of its own party | It does nothing for two million users with one question each. |
| Run jobs on a pool that also polls the waiters | One hop less, but the pool cannot grow with the committee, and tests in paused time would not wait for it. |

None of those was built.

## The numbers

    larkspur-appbench look-ups --rate 40000 --seconds 5 --trial-seconds 3
    taskset -c A,B larkspur-appbench look-ups --rate 40000 --seconds 4 --trial-seconds 3 --follower-cores C

Each row is one run, after the load had ended, with the disks in memory. Each cell is by id, and then by position. A profiler ran during parts of both runs before the change. [The reports](3141/reading) have more.

| a follower | capacity, a second | answered when offered twice that | share | refused | median of the answers |
|---|---|---|---|---|---|
| on three shared cores, before | 19,400 and 17,500 | 9,400 and 10,200 | 48 and 58% | 13,300 and 15,100 | 570 and 460 ms |
| the same, after | 24,700 and 22,800 | 18,800 and 18,800 | 76 and 83% | none | 390 and 390 ms |
| on one core of its own, before | 12,400 and 12,100 | 4,200 and 5,200 | 34 and 43% | 9,200 and 9,700 | 730 and 620 ms |
| the same, after | 11,500 and 10,500 | 8,700 and 9,000 | 76 and 86% | none | 670 and 640 ms |

On its own core, the extra hop seems to cost a tenth of the capacity.

**The target is still missed, in both halves.** The share is under 90%, as an answer on a cold connection costs 110 to 123 µs. And a node that is short of CPU now refuses nothing: requests wait unread, for about the number of connections divided by the capacity.
The benchmark's 8,000 connections each wait for their answer, so they then offer less than twice the capacity. A node whose disk is the limit refuses at once, as before.

## The other targets

| target | measured | |
|---|---|---|
| 30,000 look-ups a second on four cores, under load | 10,500 to 11,500 on one core, with no load | We had no four cores to give it. |
| A follower's proof of a pruned position in 2 ms of CPU | 3.8 to 4.7 ms, with batches of about 2,000 | Missed. It decodes the whole batch, as an archive has no trees. It was 25 ms with smaller batches. |
| 1,000 late feeds within 15 s at 40,000 a second, and live ones under 0.3 s | At 20,000 a second on shared cores, all within 10.6 s. Live ones had a p50 of 195 ms and a p99 of 392. | One run. The feeds had not changed since [a run](2521-an-index-of-senders-by-segments.md#the-numbers) in which 155 did not catch up, so take it as the spread. |

**Next.** `Connection::work`, which pages and late feeds use, still waits on the network's runtime, and may gain as much. A pruned proof needs the archive to keep each batch's leaves, which is a new version of its objects.
