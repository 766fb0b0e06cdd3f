# 1703. `archive verify` passed a copy that was cut short

**Found by** the authors of earlier fixes ([1253](1253-what-the-fixes-to-archives-and-copies-left-open.md)). Without `--to`, it exited with 0 for a consistent old copy, which could cost an operator the original.

**Cause.** Nothing in an archive says where it should end, and the command took its end for that.

**Fix.** The certified log time says how old the end is. Without `--to`, it exits with 0 only if that is at most five minutes ago, which is the alert's limit too. Otherwise it exits with 5, for unknown.
A copy that lacks less is what a healthy archive may be at any time. Asking a node was rejected, as the command promises to call none.

**Test.** `without_an_end_verify_passes_only_an_archive_that_reaches_the_present`.

**Cost.** The archive of a network that has stopped needs `--to`.
