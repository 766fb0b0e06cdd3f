# 425. A restarted member is ready before it votes

**How it showed.** An independent tester found that, since [313](313-abstain-after-a-start.md), promises D16 and D35 hold only from the view after a restart. It had no test, and was not among the known issues.

**Why it stays.** The two promises together ask for a vote within about a second of a restart, and a term lasts ten. We built none of these.

| rule | why not |
|---|---|
| Vote in the view once the fresh block has committed. | The member may have timed out in that view, and forgotten. That is the run of 313. |
| Say ready only from the next view. | That keeps D35 and not D16, and keeps clients away for up to a term. |
| The leader hands over when it commits a start. | Nobody can check a start. One Byzantine member could end every honest term at once, while Byzantine leaders kept theirs. |

**Tests.** `known_issue_a_restarted_member_is_ready_for_up_to_a_term_before_it_votes` shows it. `the_metrics_show_that_a_restarted_member_abstains` fails if `larkspur_abstaining` is not set.
