# 3503. Bug: three liars of ten vetoed a change of committee

**Found by** an independent tester.

**How it showed.** Seven honest members were ready and linked to each other. `epoch submit` refused the plan every time, and counted out four of them. Members make the same check before they vote.

**Cause.** The check greedily counted out whoever lacked the most links. Members with no links choose which of them count as missing, and can choose a graph in which the greedy vertex cover is larger than f, though they alone cover it.

**Fix.** If the greedy choice leaves no quorum, an exact search looks for a cover that does (`readiness/links.rs`). It is bounded by the members that can be spared, 33 at most, and prunes by a matching and by members that lack one link or two.
The greedy choice stays as the first try, and as the explanation if there is no quorum, since after a mistake it names the member to look at.

**Cost.** About 1.47^33, or 300,000, steps at the very worst with 100 members, and none unless the greedy choice fails.

**Tests.** `three_liars_of_ten_cannot_have_four_honest_members_counted_out`, `it_finds_a_cover_whenever_trying_every_set_does`, `a_hundred_members_are_searched_whichever_links_a_third_of_them_deny`.
