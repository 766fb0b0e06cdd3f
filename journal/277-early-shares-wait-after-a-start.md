# 277. Early shares wait after a start

**How it showed.** The review of storage found that two old disks in turn contradict an early certificate, and [our first attempt](275-two-old-disks-in-turn.md) failed. An independent checker then modelled the run.
It found that a member can withhold only its *early* share, which no rule for liveness reads. It also found two more runs: with forgotten timeouts, and with forgotten order votes, which reach final certificates.

**Cause.** Joining takes what a quorum knows at that moment. What the member signed and forgot can still become part of a certificate, a TC or a commit afterwards.

**Fix.** [R12 to R14](../docs/spec/recovery.md#old-disks-in-turn). They only withhold early shares and drop a restarted member's order votes, so the model checker's runs include all that they allow. We did not add them to it.
They differ from what the checker proposed:

| proposed | built | why |
|---|---|---|
| A member that answers a joiner draws a nonce, or waits 3 s. | It waits for the joiner's own nonce. | The leader has that already. A joiner cannot make others broadcast or propose, and no clock is read. |
| Nothing else ends that wait. | The joiner can, by naming the highest vote of its quorum, or by an order vote. | With the nonce alone, a member that joined every 50 ms stopped early certificates, and `a_member_that_keeps_joining_deposes_no_leader` failed. The order vote keeps the early certificate in `two_restarts_in_turn_contradict_nothing`. |
| A joiner gives up its view. | It gives no early share up to the view in which its nonce commits. | Every network would lose its first view, and f+1 restarts in a term would replace an honest leader. We did not build that. The view in which a member joins can also be before one that it forgot. |

At first any order vote ended the wait. But a member can share, go back, time out, go back again and then order-vote. So it counts only after a single start.

On one commit, `a_distant_member_that_attackers_hide_makes_the_deadline_grow` failed with these rules: 20 leaders were deposed, and it allows 19. The distant member joins late, so R12 withholds some of its
shares, and the seed then plays differently. Of 60 seeds, 11 failed with the rules and 14 without. The cause was [a bug in the backoff](278-a-leader-halved-a-backoff-that-it-needed.md). With that fixed, the test passes unchanged on all 60.

**Tests.** In `crates/protocol/tests/old_disks.rs`. Each ends in conflicting certificates when its one rule is switched off.

| rule | test |
|---|---|
| R12 | `timeouts_that_are_forgotten_in_turn_contradict_no_early_certificate` |
| R13 | `two_old_disks_in_turn_contradict_no_early_certificate`, which was the known issue, and `a_member_that_has_answered_a_joiner_completes_no_early_certificate_for_an_older_block` |
| R14 | `order_votes_that_are_forgotten_in_turn_contradict_no_final_certificate` |

In the simulator, `early_certificates_resume_after_a_restart_with_f_members_down` checks that the wait ends.

**Cost.** One new message at each start, a field in each report, and 17 bytes in a few blocks. A member gives no early share for up to a term after a restart. So after a power cut of all, or a restart with f down,
clients get final certificates for that long, which take [a message delay and a sync more](172-sign-early-with-the-order-vote.md). One Byzantine member can bring that about at will, by telling each member another nonce.
An independent tester found that a start which only one peer hears of lasts until that peer leads, as nobody else can propose the nonce. With f down, clients got only final certificates for 5 to 30 s.

**Still open.** More than f old disks in turn are not safe.

- `known_issue_four_old_disks_in_turn_contradict_a_final_certificate`: two members forget timeouts, commit a block that the TC drops, and go back again. This is the price of not giving up the view.
- `known_issue_forgotten_timeouts_of_two_views_contradict_an_early_certificate`: an independent tester found that two old disks still suffice if they forget timeouts of two views. Our argument for R12 borrowed that of R3, which needs the nonce's QC to be made
  without the member that forgot. Under R12 it votes for its own nonce. The run also fails without R12 to R14. We have not tried a further rule.
- `known_issue_old_disks_in_turn_contradict_the_early_certificate_of_the_first_block`: before the first QC, an old disk looks like a new network. Without that exception, a network's first term would have no early certificates.
- Argued and not played: forgotten votes with a leader that proposes twice, and, with seven members of whom one is Byzantine, a commit that is relayed (V9) past R14.
