# 3262. Open bug: with fewer copies, a lost chunk stops a member's pruning

**Found by** an independent tester of [3251](3251-bug-the-rest-of-a-lost-chunk-was-pruned.md), whose fix had caused it. That fix stays, as the old bug lost data.

**Seen.** Five members had `--copies=3`, and their logs began at 380, 201, 358, 346 and 361. The archive lost the headers of heights 193 to 224. The follower wrote one remnant, 224. The others pruned on, and the member with the longest log stayed at 201.

**Cause.** A node needs a remnant of each of its batches in a lost chunk, and a remnant is a whole batch. That member has only its own parts, and the other holders have rightly pruned theirs. So nobody can gather those batches.

**Not fixed.** None of these was built.

| option | why not |
|---|---|
| Let the member prune a batch that it does not have whole | Its parts are the last copies of settled transactions. |
| Let it prune a batch of which it has only ids | That loses no payload, but with fewer copies a member has parts of most batches, so it would still wait. |
| Store partial batches as remnants | This is the fix to try. It needs a new kind of object, a writer that merges the parts of several members, and a check of the node's own parts. There was no time to test that. |

**Test.** `known_issue_a_member_waits_for_remnants_of_batches_that_nobody_has_whole`, which is expected to fail. Its node has only the ids of those batches.
