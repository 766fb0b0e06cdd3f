# 2207. Bug: calls that raced for a removed tally lengthened every later search

**Found by** an independent tester. After `tally` was removed, 20 calls at once left up to 20 `removed` files. Every later restore then searched from the time when the wallet was made.

**Cause.** Each call made a tally of its own, and replaced the one before. Only the last origin ever searched, and a `removed` file counts until its origin has.

**Fix.** A missing tally is linked into place, so the first caller decides. A loser removes its record.

**Test.** `callers_that_all_miss_the_tally_agree_on_one_origin`, in all three SDKs. Python's has two callers, and scripts their race.

**Cost.** None.

**Left.** A loser that crashes, or a second move before the search has ended, still leaves such a record. That only lengthens searches.
