# 1457. A short outage of an archive made a wiped follower drop its history

**Found by** an independent tester. After one second of 503 from the store, the follower began its log after that chunk, for good.

**The cause.** The archives' errors were dropped, so an outage looked like a loss.

**The fix.** A fetch keeps every source's answer ([1450](1450-bug-an-archive-that-hung-hid-every-other-source.md)). A batch is not given up while an archive is unreachable.

**The test.** `a_wiped_follower_gives_up_no_history_while_an_archive_is_down`.

**What it cost.** A wiped follower that needs a dead `--read-archive` waits for it.

**What remains.** The ledger says `internal` both for damage and for an outage of its own archives, and that still counts as lacking the batch.
