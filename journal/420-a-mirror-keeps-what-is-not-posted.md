# 420. A mirror lost a long backlog, fetched batches, and what was in its older file

**How it showed.** Independent testers took `data` from every member while the ledger was down. With more than 200 batches not posted, none of them settled, and the committee stopped for good ([321](321-a-mirror-keeps-the-newest-blocks.md)).
So it did with 130, after damage to the older file of bodies, which no start reported or repaired ([324](324-a-mirror-lacked-large-and-earlier-blocks.md)). And a batch that a member had fetched whole was never in its mirror.

**Cause.** A mirror kept only bodies, and let them go by their number, whatever the ledger had. Members can derive only their newest 200 batches again (R8), so more bodies would not have helped.

**Fix.** The mirror keeps every certified batch until the ledger has it (W20). The protocol is unchanged: a member whose log ends below what it has signed already asks the ledger for the rest (R9), and the mirror now answers first.
Bodies then matter only above the certified log. A start has those in memory, and gives the mirror the ones that it lacks. It puts old ones in the older file, which pushes nothing out (W19).

**What we rejected.**

| design | why not |
|---|---|
| Stop confirming 200 batches past the ledger. | That is seven seconds under load, and the committee is meant to outlast an outage of the ledger. |
| Keep batches until they settle. | That is 12 GB at the peak load with the ledger up, for batches that it already has on two disks. |
| Write the copy in the commit. | Every vote would wait for a new file. The writer waits only if the background is 64 batches behind. |
| Stop the member when the mirror is full. | Mirrors that are too small would stop the whole committee. The member refuses its own clients first, and in the end stops copying. |

**Tests.** `mirrors_keep_a_long_backlog_of_unposted_batches` and `a_start_repairs_the_older_file_of_a_mirror` were the known issues' tests. The simulator's mirror always lacks the newest 63 batches, so the tests of R17 still lose theirs.
`a_long_backlog_settles_after_every_member_with_a_mirror_has_lost_its_data` has real processes. The store's tests cover fetched batches, a ledger that goes back, a new or damaged mirror, and an old log.
`a_member_that_lacks_blocks_which_nobody_has_does_not_say_that_it_votes` now loses the mirrors' blocks and batches too, as the committee would otherwise go on.

**Cost.** A member hears the posted height only every few seconds, so the mirror gets most transactions twice, and one more file and sync for each batch. We have not measured the latency. It grows while the ledger is down, and
`min_free_disk_mib` now applies to it. A start no longer reads the log's bodies.

**Limits.** A fetched batch reaches the mirror within a second, and not with its commit. Its voters have its body meanwhile. Copies are checked after each start, and not by the scrubber.
