# 452: A hung member slowed the watcher

**How it showed.** A reader of the code suspected it, and a test confirmed it.

**Cause.** While its chain stands still, a watcher asks the members about one held claim a second ([400](400-an-ancestor-shows-a-distant-fork.md)). It waited for every answer before the next claim.
A member that gave none cost it 5 s for the TC and 5 s for the ancestor, so 4,096 claims took over 12 hours instead of 68 minutes. The makers of a fork could put off its evidence in that way.

**Fix.** It starts one question a second, whether or not the earlier ones have ended. Their timeouts keep that to about ten at once.

**Test.** `a_member_that_does_not_answer_slows_no_question_about_held_ones`.

**What is left.** A hung member still delays each question's second half by 5 s, but that no longer adds up.
