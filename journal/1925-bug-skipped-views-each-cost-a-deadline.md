# 1925. Bug: the views that a failed handover skipped each cost a deadline

**Found by** the simulator, while we varied the time between three members' return and the crash of three others ([1924](1924-bug-members-that-rejoin-kept-the-quorum-waiting.md)). Clients waited 1,539 ms.

**Cause.** The leader's last block skipped the three views of the members that were catching up. The crash left it without a QC, so those views began after all, and by then their leaders were up.
All who had voted for the block sat them out (V1), and nobody knew that no quorum was left. Six skipped views would have cost over 2 s.

**Fix.** A member that sits out a view says so in its complaint, as one that abstains after a start does. The view is then given up at once (T8). The message is unchanged, so members of 0.2.0 act on it too.

**Test.** `views_that_a_failed_handover_skipped_do_not_cost_a_deadline_each`, which took 2,067 ms before. The wait in the first run fell to 423 ms.

**Cost.** None that we know of. Such a view still counts as failed (T6), as it did.
