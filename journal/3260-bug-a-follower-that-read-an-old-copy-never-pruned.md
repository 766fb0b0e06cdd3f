# 3260. Bug: a follower that read an old copy of an archive never pruned

**Found by** an independent tester of [3250](3250-bug-members-pruned-a-chunk-that-nobody-had-read.md), whose fix had caused it. No release had it.

**Seen.** On Ethereum, a follower had `--retention-seconds`, and `--read-archive` with a copy that nobody wrote. The members' logs began at 268, and its own at 1 of 1,184. It took no fault.

**Cause.** That archive had become the follower's only keeper, so it waited for ever for the first chunk beyond the copy.

**Fix.** While it waits for a chunk, the follower asks the members where their logs begin. If the archive's head and chunks end before that, and the head stands still for 10 s, the members have pruned by another archive. The follower then goes by their logs, as one without the flag does (X13). An archive that reaches that far must still show each chunk intact. So must one whose head moves, as it may be replacing a lost archive.

| option | why not |
|---|---|
| Prune by the archive or by the members' logs, whichever goes further | It would delete the last copy of a chunk that the network's archive has lost since the members pruned it. |
| Go by the members only for chunks beyond the archive's head | A copy that was taken while the archive was written can have gaps below its head. |

Neither was built.

**Cost.** While it waits, it makes a status call to each member and two reads of the archive for each round. A follower whose archive has no readable head, or has lost a chunk that no writer repairs, still keeps its log until the operator removes the flag.

**Test.** `a_follower_that_reads_an_old_copy_of_the_archive_prunes_what_the_members_have_pruned`.
