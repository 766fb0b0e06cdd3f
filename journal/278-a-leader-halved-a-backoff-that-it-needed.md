# 278. A leader halved a backoff that it still needed

**How it showed.** `a_distant_member_that_attackers_hide_makes_the_deadline_grow` failed with [the rules of 277](277-early-shares-wait-after-a-start.md): 20 honest leaders were deposed, and it allows 19.
Other seeds failed without those rules too, so the test had passed by luck.

**Cause.** Since [229](229-the-backoff-outlasted-the-outage.md), the backoff halves whenever no work has been late for 1.4 s. In a trace of the failing run, each of the four near members halved it by that rule only in a view that it led, or just after one.
The attackers report bundles to all but the leader, so work looks punctual to the leader while it is late for the others. The former leader then had too short a deadline for its successors,
and its one complaint, with the attackers' f, deposed them. The backoff of all grew again, and the next leader that lasted a term halved its own.

**Fix.** Time in a member's own views does not count toward that halving (T6). The backoff is for judging other leaders, so only their views can show that it is not needed. Theorem 1 stands, as the backoff only halves less often.

| the halving of 229 | seeds | honest leaders deposed in 40 s |
|---|---|---|
| in every view | 16 | 18 to 20 |
| switched off | 16 | 12 or 13 |
| in other members' views | 60 | 12 or 13 |

**Tests.** `a_leader_keeps_the_backoff_that_the_other_members_need` plays four more seeds, and allows 15. It fails without the fix, as does `a_punctual_view_halves_the_backoff_only_of_members_that_do_not_lead_it`.

**Cost.** The first leader after an outage keeps its backoff for its term. That does not delay a timeout while f+1 other honest members have halved theirs.

**What remains.** The backoff still halves after a rotation in which at most f views failed, so some honest views go on failing in this attack, by design.
Attackers that kept their reports from one follower for 1.4 s might make it halve its backoff as the leader did. We have not played that. It would cost views, and could not halt the committee (Theorem 1).

## Lost bundles were sent again too slowly

**How it showed.** With the rules of 277, seed 5000000269 of the loaded campaign broke the liveness bound. Those rules were not the cause: of 40 other seeds of that scenario, 19 failed with them and 21 without.

**Cause.** Every member is deaf for five seconds under load, so megabytes of each lane are lost on links that stay up. A lane sent one full bundle again every 250 ms (L4), which is 1 MiB a second.

**Fix, in part.** It now sends two. That number is measured and not derived, on links of 100 Mbit/s:

| full bundles' load at a time | 1 | 2 | 4 | 16 |
|---|---|---|---|---|
| seeds of 40 that fail | 19 | 1 | 1 | 12 |

**Test.** `a_lane_that_has_lost_full_bundles_sends_them_again_within_the_bound`, whose four seeds failed before.

**Cost.** A stuck lane sends up to 2 MiB a second to each peer that has not acknowledged its oldest bundles, where it sent 1.

**What failed.** At first it sent two of any age. An independent tester then overloaded links of 12 Mbit/s, where up to 109 of 240 probes went unconfirmed, and none had before. The second is now sent only if it
is over 3 s old: 2 and 5 s did as well. `copies_of_bundles_do_not_stall_slow_links_that_are_overloaded` confirms 4,855, as with one bundle, and confirmed 2,239. Sending the second only to a peer that has a newer bundle brought the first bug back.

**Still open.** `known_issue_a_lane_that_has_lost_megabytes_of_bundles_can_recover_beyond_the_bound`. Acknowledgements should pace the copies, and not a timer.
