# 1304. Bug: a member that was down counted as a link

**Seen.** An independent tester submitted a plan with `--quorum`, with one member of four down and one link missing among the others. It was carried out, and nothing more was confirmed.

**Cause.** Each member was judged alone, by how many links it lacked to holders of the plan. One that was down held no plan, so nobody lacked a link to it.

**Fix.** The members that are not ready are dropped first. Then the one that lacks the most links is dropped, until all that remain are linked to each other. Those must be a quorum.

**Cost.** That choice is greedy, so with many links missing it could refuse a committee that has a linked quorum. A refusal changes nothing, and names the links.

**Test.** `a_member_that_is_down_does_not_make_up_for_a_missing_link`. With 0.2.0, the plan is carried out.
