# 313. A member abstains after a start, and is ready only after a fresh commit

**How it showed.** The review of storage found that old disks in turn contradict a certificate, with nobody Byzantine. [275](275-two-old-disks-in-turn.md) failed to prevent it, and [277](277-early-shares-wait-after-a-start.md) prevented single runs.
An independent checker and an independent tester then scripted three more, one of which ended in two final certificates.

**Cause.** A member that started could vote in views in which it had already signed. It also said ready while its timeouts could still hide an order vote. So it stayed faulty for a term after it looked well, and faults added up.

**Fix.** [R12](../docs/spec/recovery.md#old-disks-in-turn) is new, and has an argument. A member abstains in every view that a quorum's answers show may have begun. It says ready once it has committed a block made after its start, and has given up those views on disk.
Until then it counts toward f, and afterwards it does not. The rule reads no clock. R13 and R14 are not needed for the argument. They stay, as they prevent the shortest runs in which nobody waits for ready.

The fresh block is normally the one with the start nonce. A leader could leave that out, so the member also opens its lane with an empty bundle, which becomes due like any other. That serves R3 too, and so fixes another known issue:
a Byzantine leader could keep a wiped member out for its term. An incarnation has only 20 random bits beside the clock, but a bundle is signed, so nobody can guess one. Only the member itself could repeat one, by chance, if its clock had gone back.

**What we did not build.** Each failed on paper.

| rule | why not |
|---|---|
| Every start recovers by a nonce (R3), and trusts its disk if nothing commits for a while. | Byzantine members can force the fallback by silence, so the wait gains nothing. After the fallback the member has voted in a view that it may have signed in, so it needs a second round before it is ready. |
| Say ready only when the view has ended, and vote meanwhile. | A restart would take up to a term, which breaks the bound on recovery. |
| Take as fresh any block above the ranks at which a quorum had voted. | A peer that has gone back earlier in the view has forgotten votes that can still complete a QC. |
| Keep the abstention in memory only. | A second restart would lower the member's reach, and mislead the next old disk. The model finds that run. |

**Tests.** The three scripts of `crates/protocol/tests/old_disks.rs` are unchanged, and now pass. The model `starts` tries every run of four members: 320,000 states in the tests, 4.6 million with three views and two blocks, and 13.4 million with two views and three blocks, each with two old disks.
It has no Byzantine voter, and is not checked against the real signer. In the simulator a member that was rolled back now counts toward f only until it is ready, and `every_member_may_come_back_on_an_old_disk_in_turn` puts back eight disks in each run.

| part switched off | fails in the model | fails in `old_disks.rs` |
|---|---|---|
| Abstaining | yes | `four_old_disks_in_turn_contradict_no_final_certificate`, and that of two views |
| The reach after a timeout | yes | `old_disks_in_turn_contradict_no_early_certificate_of_the_first_block` |
| The reach after a vote | yes | `a_vote_for_a_last_block_raises_the_reach` |
| Waiting for a fresh block; giving up the views | yes | `a_member_is_ready_only_once_it_has_committed_a_fresh_block_and_given_up_the_view` |
| The empty bundle | not modelled | the same |
| Asking the other peers again | not modelled | `a_false_reach_does_not_make_a_member_abstain_for_ever` |

**Cost.** Eight bytes in each report, and one empty bundle at each start. These are from the simulator, on one continent with terms of 10 s, over four seeds:

| | failed views, without the rule | with it | until ready, without | with it |
|---|---|---|---|---|
| One of four restarts | 0 | 0 | up to 250 ms | up to 250 ms |
| All of four, or of seven, restart 2 s apart | 0 | 1 or 2 | up to 350 ms | up to 400 ms |
| One of four restarts, with another down | 0 or 1 | 0 to 3 | up to 600 ms | up to 1,100 ms |
| A power cut of all four | 1 | 1 | up to 400 ms | 500 ms |

A member that restarts also no longer repeats its last order vote, so a block that was in flight may get only a final certificate. `two_restarts_in_turn_contradict_nothing` had expected an early one, and now demands the final one.

**Still open.** More than f old disks at once, and evidence that names a member whose old disk a Byzantine quorum conceals: the specification shows that no rule can prevent either.
A disk that goes back to blank before a network's first QC can still pass for a new one (`known_issue_blank_disks_before_the_first_qc_contradict_an_early_certificate`). Without the exception for a first start, every network would lose its first view. We have not built that.

**What an independent tester found.** A member says that it is ready and votes while it abstains, and nothing showed the difference. The metric `larkspur_abstaining` now does. But the promises that a ready member
votes (D35), and that a restarted one may vote within the bound on recovery (D16), now hold only from the next view, which begins at once if its vote is needed, and otherwise within a term.
