# 2204. Bug: a standby wallet that has searched pays a key again

**Found by** a review. A copy that was called in a drill, on another machine, later says that a key is cancelled although the original has paid it since.

**Cause.** A copy searches once, up to a time that its first call fixes.

**Fix.** None. Such a standby has the same files, and sees the same machine, as a wallet that was moved there for good and has been idle. To tell them apart, every wallet that was ever moved would have to search after each pause, which takes five minutes and reads the log. We did not build that.
The guide now says to drill on a copy that is thrown away.

**Test.** `test_known_issue_a_standby_that_has_searched_misses_later_payments`.
