# 3253. Bug: members that took no transactions gave out no batches

**Found by** an independent tester, on Ethereum with fewer copies, in two ways.

**Seen.** After a long outage of the watcher, the members said `disk_full`, and refused its feed every batch with a bare part. So nothing settled, nobody pruned, and the disks stayed full.
After a power cut at a change of the whole committee, the leavers said `catching_up`, and refused the joiners the last batches. A leaver's log grows only once the new committee runs, so that never started.

**Cause.** A member gathered parts for a reader only if its status was clear, `stalled` or `no_seat`. That list was meant to spare the link of a member that is behind. But the status says why a member takes no transactions, and all members can have the same reason. With fewer copies none of them has a batch whole.

**Fix.** With fewer copies a member gathers whatever its status. With the default copies it refuses only while it is `catching_up` or `stalled`, as others then have the batch whole.

**Cost.** A member that is catching up may spend some of its link on readers. The budget for backlogs bounds that, and it opens no feeds for clients meanwhile.

**Tests.** `a_member_that_is_short_of_disk_gives_out_its_batches` and `a_leaver_whose_log_stands_still_gives_out_its_batches`.
