# 1450. An archive that hung hid every other source

**Found by** an independent tester: with its first archive hung, a ledger served one pruned batch in 10 s. A review found that a follower waited four minutes for its `--read-archive`.

**The cause.** Each reader had its own loop over its sources, and only the members' hedged. None remembered a failure.

**The fix.** `base/src/fetch.rs` replaces those loops. It asks named sources in order, asks the next beside one that takes 400 ms, puts a slow or unreachable one last for 30 s, and returns what each said. Archives, members' reads of the ledger, and all of a follower's fetches use it. A follower leaves a silent `--read-archive` once its upstream has the next batch. An archive without a head no longer counts as saying `pruned`, and a ledger that catches up takes only batches that the archived round lists. Those two came from a review, and have no test of their own.

**The test.** `an_archive_that_hangs_does_not_hide_the_next`, `an_archive_that_hangs_holds_up_no_follower`.

**What it cost.** A slow read may be made twice. An archive that needs over 10 s for a chunk gives way to the upstream.

**Rejected.** Asking first whoever answered last: the ledger must stay first, as it has no losing side of a fork. A plain timeout on the archive: on a slow link, with everything else pruned, no read would ever end.

**Not done.** A member's standby feed keeps its own turn-taking, which also guards against a source that is slow on purpose. It shares only the list of holders and the call.
