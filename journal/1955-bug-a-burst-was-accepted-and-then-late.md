# 1955. A burst was accepted, and then confirmed late

**Found by** runs on 31 machines, and shown by an expected failure in the simulator.

**Cause.** Admission kept a burst whole, however long it would take.

**Fix.** While work queues, a member *sheds* the queues that exceed its lane's part of 16 full blocks. It refuses all that is in them, and their clients count as overloading from then on.
The peak load leaves that much only after a stall of 2.8 s. Refusing on arrival cannot work at first: an idle committee does not know its capacity, and machines that can carry the burst must take all of it.
The smaller start and the spare checks of [1954](1954-bug-an-overload-slowed-a-light-client.md) are needed too.

In the simulator, 300,000 come to seven members within 100 ms:

| µs for a signature | before: confirmed, median/longest in ms | after |
|---|---|---|
| 25 | 300,000, 1,806/3,033 | 22,567, 269/344 |
| 8 | 299,632, 728/1,338 | 24,340, 221/277 |
| 4 | 300,000, 470/756 | 67,406, 298/403 |
| 1 | 300,000, 359/472 | 300,000, 427/557 |

At 25 µs, the rest was refused within 113 ms of the burst's start.

**What failed**, at 25 µs. Shedding alone gave 530/657, as the open window had let 49,000 in. Stopping the lane while its member's checks queue gave 463/605, and halving the first pace 335/489.
Marking the client as the rule for overdue queues does let the rest of the burst in again: 316/461.

**On real processes it gains much less.** `bench --members 4 --topology continent --rate 2000 --seconds 4 --burst 300000@2000`, in a development build, with the members and the client on the same four cores of a busy machine, in turn:

| | refused of 308,000 | the median of those confirmed, ms | that of refusals |
|---|---|---|---|
| without shedding | 3,404, 0, 0 | 2,785, 2,982, 2,867 | |
| with it | 148,225, 155,990, 197,689 | 1,671, 1,999, 1,688 | 1,384, 1,729, 1,458 |

Those count from when the burst was due, so they include the time to send it, and the SDK's tries at other members. We did not separate those, nor repeat the runs on 31 machines.

**Tests.** `a_burst_of_300_000_misses_the_latency_promise`, which was the expected failure, `a_burst_on_faster_machines_is_confirmed_in_time_or_refused`, and `none_of_the_peak_load_is_refused_when_f_leaders_in_a_row_fail`.
The last row of the first table stays a known issue, as another test requires that none of that burst is refused.

**Correction: the first test is an expected failure again.** The smaller start made a campaign fail, and [is undone](1954-bug-an-overload-slowed-a-light-client.md). At 25 µs the burst now takes 425/604 ms, so it keeps the promised p99, and misses the median. The other two tests pass.

**Cost.** Most of a burst of over 110,000 is now refused, where all of it was confirmed within seconds. A load that jumps from nothing to near the committee's capacity looks the same at first.
