# 1470. An outage of the ledger's archive looked like a loss

**Found by** [1457](1457-bug-a-short-outage-made-a-wiped-follower-drop-its-history.md). A wiped follower whose own archive had lost a chunk began its log after it, though the ledger's archive had it.

**Cause.** The ledger said `internal` both for damage and for an archive that was down. For a batch that was damaged in both stores, it did not ask its archives at all.

**Fix.** `Ledger.Read` says `unreachable` if an archive that may have the batch is down, at the ledger and at a follower in its place. The ledger also turns to its archives for a batch that it cannot read. Look-ups and feeds still say `internal`.

**Test.** `a_wiped_follower_gives_up_no_history_while_the_ledgers_archive_is_down`. Its log began at 65 without the fix.

**Cost.** A follower that needs such a batch, for its log or its archive, waits for as long as the ledger names a dead archive. Upgrade the ledger first, as an older one still says `internal`.

**What remains.** An archive that is not mounted looks empty, and still counts as lacking the batch. Counting that as an outage was rejected: a writer whose archive is wholly lost writes its `head` only after it has passed over
the lost chunks, so it and a ledger that reads that archive would wait for each other. A cold chunk counts as lacking too, or a bucket's rule would stop every wiped follower.
