# The follower's benchmark failed for being slow

**How it showed.** One run of CI failed in `applications` with "a slow reader's feed ended". Repeated on a machine with a load of 100 to 240 on 32 cores, the benchmark
failed in 18 runs of 47. With all members frozen for 3 s, it failed in 3 of 3.

**Cause.** The members were starved. By the kernel's `schedstat`, their threads ran for 10 to 40 ms while they waited 300 to 700 ms for a core. A probe saw no sync of the disk take 300 ms.
Views then time out, and the members say `stalled`. A server that is out of sync ends each feed that has sent all it has, as [its guide](../docs/operate/follower.md) says, so that the reader
turns elsewhere. The SDKs do so. The benchmark's plain gRPC readers took any end for a failure, so the check was wrong: it was a limit of 2.5 s on the machine.

**Fix.** Such a feed is opened again at its next height, and the report counts that in `feeds_reopened`. Any code but `stalled` and `catching_up` still fails the run, as do a gap and a feed that is stuck.
Two checks are new. The follower's claim must be true: its last batch must be more than 2.5 s old. And the slow readers are checked for gaps too.

**What it no longer does.** It does not fail if the follower is 2.5 s behind for a while. That slow readers hold up nobody is tested without a clock, by `readers_that_stop_reading_hold_up_no_other_and_miss_nothing`.
At an independent reviewer's request, that test now also makes the follower take in 40 batches while those readers stand still.

**Tests.** `a_feed_may_end_only_because_its_server_is_out_of_sync`. The benchmark then passed 9 runs of 9 with the members frozen, and over 50 on the busy machine with no failure.

**What we guessed wrong.** We first suspected the shared disk.
