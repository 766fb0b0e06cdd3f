# 2141. Bug: a change went to joiners that had to wait for the ledger

**Found by** an independent tester. It is what [1930](1930-bug-restarted-joiners-waited-for-the-ledger.md) left.

**Seen.** Three joiners of four restarted after signing, while the ledger was down. `epoch submit` passed the plan, and a working committee stopped until the ledger was back.

**Cause.** A joiner's check of a plan did not ask whether anything would inform it (R19). And only the command asked for that check ([1303](1303-bug-epoch-submit-handed-over-to-members-that-could-not-link.md)), once, however long the plan then waited.

**Fix.** Such a joiner objects. Every member now asks the next committee itself, by the command's code, before it proposes the plan or votes for it (N14). So that covers lost disks and missing links too.
It is a rule for votes, and a block that has a QC is exempt, as members of 0.2.0 may have voted for it. The plan goes through unaided once the joiners are ready.

**Tests.** `a_plan_waits_for_joiners_that_restarted_while_the_ledger_was_down`, and `a_closing_block_gets_a_vote_only_if_its_committee_has_just_been_found_ready`.
`a_plan_that_another_has_submitted_meanwhile_is_not_called_refused` had handed over to a committee without a quorum. It now pauses the first command while a second one succeeds.

**Cost.** Members must reach the next committee's public URLs, or no change goes through. A change takes n² checks, and the leader repeats its own twice a second while a plan waits.
A leader that finds the committee ready while over f voters do not loses its view.

**What is left.** No check covers the time after it. Joiners that restart in the last 3 s before the votes, or later, are members that restart together, and the old test of this issue now belongs to that one.
A Byzantine leader can also leave the nonces out of the closing block (N8), which makes joiners wait that have not heard from the ledger since they started.
