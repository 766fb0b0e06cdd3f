# 411: Both loaded campaigns, and two kinds of copy that they found

**How it showed.** A review of our changes to tests found that [341](341-ask-which-bundles-were-lost.md) had widened the loaded campaign in place, so its earlier scenarios were no longer played.
One seed that had passed in the earlier form was then moved out of the campaign, as an expected failure. That eased a test.

**Now.** Seeds from 5,000,000,000 on draw exactly what they did before 341. The widened form of each is 500,000,000 higher. `just simulate` plays the first 300 of both, and leaves none out.

We then traced the widened seeds that failed, and found two causes.

1. **One peer that declined a run brought in the ledger**, whose copy shares the link with the next peer's. A faulty peer declines quickly, so it is cheap and is asked first. In seed 399 nearly every run was asked for twice.
   The ledger is now asked only when a run has failed twice, whether by silence or by a refusal (R10). The test is `the_ledger_is_asked_only_once_two_peers_have_declined`.
   It costs a member whose peers have pruned one more round trip and 60 ms, until the ledger's first batch. Two faulty peers can still do what one could.
2. **Repeated acknowledgements filled the links.** With `timeout_ms` at 150, each of ten members sent 1,400 names to all every 75 ms, which is three quarters of 100 Mbit/s. The lanes then stayed stuck, and so the repeats went on.
   Seed 77 showed it after [410](410-a-far-member-never-gained-on-the-committee.md) had changed its timing. Repeats are now at least 250 ms apart, as with the default timing.
   That was not enough for the 31 members of seed 374, so they are also three round trips to a quorum apart (L4). Repeats that queue lengthen that round trip, and Byzantine members cannot.
   The tests are `a_short_timeout_does_not_have_acknowledgements_repeated_more_often` and `repeated_acknowledgements_leave_room_on_slow_links_for_what_frees_the_lanes`.
   With a short timeout, or a round trip of over 83 ms, a lost bundle or acknowledgement is made up for later than it was, by at most half of a leader's deadline or 175 ms.

Seeds 77, 290, 352, 374 and 399 now pass as they are drawn. So do the five variants of 290 that were a known issue, now `a_committee_that_needs_members_which_are_far_behind_recovers_within_the_bound`.
We also played some with other random delays.

| seed, after 5,500,000,000 | variants that failed before | now |
|---|---|---|
| 352 | 9 of 11 | 5 of 11 |
| 399 | 7 of 21 | 4 of 21 |

**What is left.** An independent review played 40 more variants of 290, and 11 missed the bound, so the five had passed by chance. Variants of 352 and 399 miss it too, and their known issues stay. In the traces that we read, twins and honest members catch up together while lanes send a backlog of megabytes,
all over the same full uplinks. The bound allows no time for bytes. We found no rule for that.
One repeat can still fill a very slow link for most of a second: `known_issue_acknowledgements_of_stuck_lanes_fill_very_slow_links`.
