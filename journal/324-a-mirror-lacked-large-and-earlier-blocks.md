# 324. A mirror lacked large blocks, and those from before it was set up

**How it showed.** An independent tester took `data` from every member while the ledger was down. With 157 unposted batches of 270 MiB, 4,710 of 4,860 confirmations never settled. With mirrors that had just been replaced, 22 of 52 never did.

**Cause.** A file of the mirror also ended at 128 MiB, so two files could hold as few as 64 full blocks. And a start copied bodies only from the mirror to the log. The simulator's mirror had neither fault, so it could not show them.

**Fix.** A file ends only at 256 bodies. A start reads the log backwards, until it meets a body that the mirror has or has found 256, and copies those to the mirror, oldest first. So a crash meanwhile only leaves the rest for the next start.

**Tests.** `a_mirror_keeps_as_many_large_bodies_as_small_ones` and `a_new_or_old_mirror_gets_the_newest_bodies_of_the_log_once`.

**Cost.** With full blocks a mirror takes about 1.1 GiB, and not 300 MiB. A start reads all of it, a file at a time, and after the loss of the log it holds the bodies in memory. Every start reads the log's newest file once more.

**This fix lost data at first.** An independent tester found it. The start took every body that the mirror lacked for a newer one. With a `data` from before the mirror's oldest body, it copied 256 old bodies, which pushed the unposted ones out. If that start was killed, or `data` was lost again, on every member, 115 to 151 of about 850 confirmations never settled. Now a start copies no body that is below the highest in the mirror. The rule reads only what the mirror holds, so it also holds after a kill. `an_old_log_pushes_nothing_out_of_the_mirror` fails without it. The cost: an old or damaged mirror does not get back a body below its highest.

**What is left.** The log has no body for a batch that it fetched whole, so the mirror has none either. And more than 200 unposted batches are still [too many](321-a-mirror-keeps-the-newest-blocks.md).

An independent tester lost about 130 confirmations by damage to the older file on every holder, and then the loss of every log (`known_issue_a_start_does_not_repair_the_older_file_of_a_mirror`). No fix has been tried.
