# 341: Ask which bundles were lost

**How it showed.** The loaded campaign found that a lane which had lost megabytes recovered too late. [278](278-a-leader-halved-a-backoff-that-it-needed.md) fitted a rate for the copies, and left a known issue.

**Cause.** A timer cannot tell a lost bundle from a queued one. So any rate was too slow for the first, or filled the link with copies of the second.
Nor can an acknowledgement pace the copies, as it may be for the original.

**Fix.** A stuck lane asks each peer which of its unacknowledged bundles have not come, and sends exactly those (L4). The question travels behind the bundles, so none of them is still queued.
Questions are numbered, so that one which left before the copies brings no second set. The three constants are gone.

A Byzantine peer can call any bundle lost that it has not acknowledged. It gets each once for each question, from the same bucket as if it had fetched them (F4).

**Tests.** `a_lane_that_has_lost_megabytes_of_bundles_recovers_within_the_bound` was the known issue, with its 100 seeds. `only_lost_bundles_are_sent_again_and_only_once_for_each_question` has the liar.
`copies_of_bundles_do_not_stall_slow_links_that_are_overloaded` is unchanged.

**Cost.** Two new messages. The first copy leaves a round trip later than it did.

## The loaded campaign is whole again

[281](281-campaigns-and-tests-that-hid-bugs.md) had narrowed it to the default timing and a fifth of a link. It again draws every tuning, and a third. Its first form was never committed, so we rebuilt it from that entry.
Of its first 400 seeds, 9 failed before this entry and [340](340-a-returning-member-still-got-things-twice.md). Three fail now, all with twins, and none among the 300 that `just simulate` plays. After later fixes, seed 5000000290 missed the bound by 36 ms. A variant of it was already a known issue. It now runs as an expected failure of its own, and no longer in the campaign. [411](411-both-loaded-campaigns.md) undoes that.

| seed, after 5,000,000,000 | cause | expected failure |
|---|---|---|
| 352 | With `timeout_ms` at 150, the deadline is too short for the backlog that faults have left. | `known_issue_a_short_timeout_on_slow_links_recovers_beyond_the_bound` |
| 374 | The same timeout, with 31 members. They repeat their acknowledgements of stuck lanes every 75 ms, and small messages then fill 87% of a link. The new questions add to that. | None of its own, as one run takes minutes. |
| 399 | A member that the quorum needs catches up 7 ms too late. It passed before. In the trace its batches stop for a second, probably as the twins fail a run, and its window then starts small. | `known_issue_a_faulty_source_can_delay_a_member_that_the_quorum_needs_beyond_the_bound` |

Seed 290 passes as drawn. With the default timing and a third of a link it can still fail: `known_issue_a_committee_that_needs_members_which_are_far_behind_recovers_beyond_the_bound`.
