# A member whose clock had once been ahead never doubted such a jump again

**How it showed.** An independent tester started two of four members an hour ahead, one at a time, and corrected each. Later all clocks were an hour ahead for 4 s. Log time followed at once, in spite of [261](261-a-quorums-clocks-jumped-ahead.md).

**Cause.** A jump was measured from the furthest ahead that the member had ever believed its clock to be, so that the return from a jump back would be believed at once.

**Fix.** T5. Only a time that the member's clock shared with f+1 others is remembered in that way. An error of its own is forgotten as soon as it is put right. f members can neither raise that mark nor keep it from being set.

**Not chosen.** Forgetting once a quorum's clocks are all earlier: f members could prevent that, and after all clocks had jumped back together their return would be doubted for 30 s.

**Cost.** If a clock jumps back before the member has heard f+1 others, its return is doubted like any other jump.

**Tests.** `a_clock_that_was_once_ahead_is_doubted_again_whatever_liars_say`. `the_end_of_a_jump_back_that_all_clocks_made_is_believed_at_once` guards what the old rule was for.
