# 510. A test of pruning killed its member too early

**How it showed.** CI found it. `a_member_that_stopped_during_a_stall_of_the_ledger_prunes_before_it_catches_up` ([423](423-prune-by-the-ledgers-settled-batch.md)) failed with "it has pruned nothing", about once in 14 runs.

**Cause.** The test was wrong. A member prunes a file only when its own log on disk is past the expiry of that file's ids (W5, W7). The test waited for that, and missed it in two ways:

- It compared milliseconds, but the watermark counts whole seconds (W7).
- It killed the member as soon as that showed the batch. A certificate waits up to 50 ms for a sync, so the restart could lose it (R5). The batch before it, in an idle log, is a second older.

So the log could end up to two seconds short. The first file's ids expire earlier than the last file's, which hid this unless the files were filled quickly.

**How we know.** We gave all transactions the same expiry, and printed the log time after the restart. With the old steps, the member pruned nothing in 4 runs of 4: three logs ended before the expiry, and one within its second.
With the new steps it pruned in 4 of 4. Correcting either mistake alone was not enough.

**Fix.** The test waits until the log is past the whole second, and then until the member has given a final share of a new batch, which follows a sync of its log (D2). Its load and its limit of 5 s are unchanged.
It now also asserts that the restarted log is past that second.

**What failed.** We also asserted that the log does not grow after the restart. It may, by the few batches that the member has signed and lost (R9).

**What we did not change.** A member whose log stands still keeps each file that has an id which was live at the end of that log. Moving the watermark beyond the log would change W7 and W8, on which the duplicate check rests.
The runbook now says so.
