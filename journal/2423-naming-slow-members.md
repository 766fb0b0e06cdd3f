# Naming slow members

**The problem.** An adopter put one member behind a 200 ms link. The median rose sixfold, `larkspur status` said that all were ready, and the one metric that the runbook named did not move.

**What is shown.** Members already measured each round trip every second, and now report their shortage of CPU and their requests for a handover. So nothing new is measured.

| question | choice | why not the other |
|---|---|---|
| Which round trip? | The least of the last three. | The one that T9 uses is a peak that takes 15 s to fade, so one stall would name a member. The least over the link would never show a route that has grown longer. |
| Slow by what standard? | Over twice a quorum's round trip plus 50 ms, or over twice as short of CPU as f+1 members. | A fixed threshold cannot serve both one room and the world. The slow member itself sees everyone far away, so by this standard it names nobody. |
| Who decides, in `status`? | More than f of the members that answer, and the median of their round trips. | One Byzantine member could otherwise have operators chase an honest one. |
| When does the alert for a leader fire? | At three slow terms in an hour. | The rule is meant to be tight, so one handover is no news. |

With four processes and that link, `status` printed `slow: member-3 is far away or short of CPU, and was asked to hand over when it last led (round trip 201 ms)`, and named no other member.

A member that is slow only in its disk or its checks is not named. Its own `larkspur_sync_seconds` and `larkspur_work_seconds` show that.
