# 1451. The named follower never repaired a damaged batch

**Found by** an independent tester. One flipped byte gave `internal` for good, though members and its archive had the batch.

**The cause.** The repair asked the ledger's URL, which on Ethereum is that follower's own.

**The fix.** The repair uses the same sources as the archive's writer ([1450](1450-bug-an-archive-that-hung-hid-every-other-source.md)): the ledger, the upstream, both archives, and other members.

**The test.** `the_follower_in_the_ledgers_place_repairs_a_batch`.

**What it cost.** A follower with `--source` may now dial members. It still asks itself first, as it cannot tell its own public URL, and gets a refusal at once.
