# 401: One file and a TC are evidence

**How it showed.** [Journal 208](208-f-plus-one-members-forked-and-were-not-named.md) left this open. One merchant's early certificate showed no conflict while the other side had no final certificate, though an honest member held that side's opening.

**Cause.** Evidence always took two certificates. But the opening has a TC that drops the merchant's header, and rule A2 needs only that and the early certificate.

**Fix.** The rival in evidence may be a TC, and the conflict is then `dropped_header`. Members serve the TCs of their kept openings by `Forensics.Timeouts` (A5), and `larkspur evidence` and followers ask for them.
Whom it names is A2, unchanged: no honest member signs both (step 8), and two quorums share f+1 members, so it cannot verify while at most f are faulty. It does not apply to a final certificate, whose signers need not have had the QC.

**Considered, and not built: serving early certificates or shares.** In a committee of four, let members 1 and 2 be Byzantine, member 0 sign Ann's header, and member 3 a rival in the same view.
Member 3 sends its share to everyone. Members 1 and 2 send theirs to nobody, add up the three, and give the sum to Bo alone. No honest member ever has the rival certificate, or any share of it but member 3's.
That share is no evidence against Ann's certificate: a Byzantine member 3 could make the same bytes while all the others are honest. With 3f+1 members the same holds for the f honest signers of the rival.
The honest members and Ann see exactly what they would see if the sum had never been made. So nothing that they keep can show that a second certificate exists, and keeping certificates would catch only attackers who chose to be caught.

**What is left.** A fork with no TC that drops the merchant's header: within a view, or across a handover. The two files must meet, at a watcher for example, or the ledger must settle one side.
The argument above is about certificates. The attackers also voted for two blocks, and the two QCs would show that. Members keep only their newest QC, and verifiers know nothing of blocks, so we did not try that.
Test: `known_issue_one_file_shows_no_fork_that_has_no_tc_and_only_early_certificates`.

**Tests.** `one_file_shows_a_fork_whose_other_side_has_only_early_certificates`, which was the known issue, `one_held_early_one_is_compared_with_the_tc_of_an_uncertified_opening`, and twelve vectors.

**Cost.** None beyond [the new version of evidence](400-an-ancestor-shows-a-distant-fork.md).
