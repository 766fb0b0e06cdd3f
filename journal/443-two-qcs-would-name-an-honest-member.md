# 443: Two QCs would name an honest member

**The problem.** One merchant's file shows no fork whose other side has only early certificates and no TC. [Journal 401](401-one-file-and-a-tc.md) showed that no honest member need have the rival certificate, and left one idea: the attackers also voted on both sides, so two QCs might serve.

**What we tried.** We worked through each form of such evidence, and ran the deciding case against the real signer. We built none of them.

1. *Two QCs of one view whose chains have forked, naming those who are in both.* This names an honest member. By V2 it may vote for a block whose parent has a QC, whatever it voted for lower down.
   With members 1 and 2 Byzantine, member 0 votes for A, and member 3 for its rival B. Both get QCs. Member 0 is shown B's, and votes for B's child. It is now in the QCs of A and of that child.
   `an_honest_member_can_vote_on_both_sides_of_a_fork_within_a_view` shows the signer doing so.
2. *The merchant's certificate and a rival QC.* This does too, as a member signs early for a block that has a QC even if it voted for the rival (C7).
3. *Two QCs of the same rank.* This is sound (V1), but the attackers choose whether it exists. Honest members vote along a chain with no QCs (V2), and one QC allows early shares for all its ancestors.
   So the attackers vote only at height 3 on one side, and only at height 4 on the other. They then never vote twice at one rank, and the honest members hold just the QCs of the first form.

**What is possible, and not built.** Two QCs on forked chains, with the blocks between them, prove that more than f members are faulty, and name nobody. Members would have to keep and serve their uncertified blocks, all three verifiers would have to read blocks and votes,
and an honest member of *each* side would have to answer. In the test's case only one does. It knows one valid chain, and holds no signature of the attackers that conflicts with the file, so no evidence of votes can pass that test.

A later review [disputes that last step](409-a-review-of-what-we-called-impossible.md).

**The known issue stays.** `known_issue_one_file_shows_no_fork_that_has_no_tc_and_only_early_certificates`.
