# 2123. Bug: a missing `--read-archive` stopped a wiped follower

**Found by** a tester's lead. We tried a missing path, a file in the path and a loop of links. A member, the ledger, and a follower or watcher with a log all start. A follower with an empty `--data` exited with 1.

**Cause.** A first start took such a path for a mistyped one, and a wiped follower's start looks like a first one.

**Fix.** For `--read-archive` it always warns and goes on. A first start still fails for an `--archive` that it cannot make, as that is most often a wrong path or permission.

**Test.** `only_a_first_start_fails_for_an_archives_directory_that_cannot_be_used`.

**Cost.** A mistyped `--read-archive` shows in the log, and not in the exit code.
