# 325. A test of pruning assumed that members' files end at the same batch

**How it showed.** `a_member_that_cannot_catch_up_prunes_what_its_log_shows_to_be_settled` failed once in a developer's run on a busy machine. The output was not kept, and six more runs under load passed.

**Cause.** This is the one cause that we found, and may not be that run's. The test stopped every member one round after member 0 had pruned, and expected the same of another member. Pruning goes by whole files, and the other's file can end at
a later batch, whose ids expire later. A busy machine widens that gap. The member is then right to keep the file, and with no peers it never gets further. The test fails in that way if we make member 0's file end early, and the load slow.

**Fix.** Before it stops the members, the test now waits until the log shows that every id of the load may go (W5). Its assertions are the same, and it passes in that case too.

**Cost.** The test takes a few rounds longer.
