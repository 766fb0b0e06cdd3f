# 1847. Partial rounds stayed partial after a repair

**Found by** an independent tester. After lost objects had been copied back, `archive verify` still failed, and the follower said `pruned` of 87 of 1,575 settled positions.

**Cause.** A round that is written while its headers are lost lists only later ones (X11). Its checksum is good, so the scrub passed it, and its name kept the whole round from being copied in.

**Fix.** Such a round counts as damaged. The scrub compares each round with the one before, counts it in `unrepaired`, and replaces it once it can list more. A fuller round is never replaced, and `verify` no longer calls a partial one foreign.

**Test.** `a_round_that_was_written_without_lost_headers_is_completed_once_they_are_back`.

**Cost.** The scrub reads each round twice.
