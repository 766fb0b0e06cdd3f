# 323. The roll call's tests missed two of its rules

**How it showed.** An independent tester took two rules of [320](320-recover-by-a-roll-call.md) out of the code, and the tests still passed: that a member waits for every survivor's timeout (R16), and that its highest QC counts as signed (R7).
The tester also found that the simulator's oracle had been eased more than R16 needs, and that one case of 321 had become easier.

**Fix.** `a_recovering_member_gives_up_no_view_before_every_survivor_has` and `a_member_that_has_followed_the_survivors_owns_up_to_their_highest_qc` each fail without their rule.
Three members that lose their logs must again get their blocks from the fourth (`Fault::LostLogAndBodies`).

The oracle now excuses a wiped member only once a roll call of its own has succeeded, and only for QCs that lost disks alone held. Its timeout for a view must name every rank up to that view which it has order-voted or signed early,
if an honest member that has kept its disk since did so too, or if enough members did for a commit. The check of early certificates no longer ends at the member's first vote.

**Step 15 of the proof.** The tester noted that R16 lets a member sign before it holds the survivors' blocks. If the only survivor with a block loses its disk just then, the block is gone. To sign later would not save it,
as only a copy does. The step now says what it needs: a member counts as recovering until it is ready, and it is ready only once it has certified those batches.

**Cost.** None in the product. The search still draws no old disks, and only committees of 4 and 7.
