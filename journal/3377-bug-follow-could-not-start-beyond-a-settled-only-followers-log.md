# 3377. Bug: `follow --since` could not start beyond a settled-only follower's log

**Found by** an independent tester of the fixes for [short searches](3372-bug-a-settled-only-follower-gave-a-part-as-the-whole.md). No release had it.

**Seen.** With a healthy `--settled-only` follower, `follow --since` a moment ago exited with 5 after 18 s. With `--sender` and an earlier time, it printed nothing for 17 s.

**Cause.** The command finds its first height by a search, and such a follower now refuses a search that its log does not reach. The command took that for a passing state, and asked again for 15 s.

**Fix.** If the follower's newest header is earlier than that time, the feed begins after it. A refused search of senders turns to the feed at once.

**Cost.** The follower waits 2.5 s before it refuses, so the command starts that much later than in 0.3.0. Rust's `height_at` still fails there as `catching_up`.

**Test.** None. Only the tester's two scripts show it.
