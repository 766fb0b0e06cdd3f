# 286. A rolling upgrade stopped the absorbing of rounds

**How it showed.** An independent tester rolled members from `7351ada` to the new binary, as the runbook says. All were ready, none logged a warning, and no round was absorbed again.

**Cause.** Members now take rounds only from a ledger that they witness. The old ledger lacks that call, and the new one refuses its directory.

**Fix.** The store is version 6, so the first member to be upgraded refuses its data and leaves it untouched.

**Test.** `another_version_is_refused_and_nothing_is_touched`.

**Cost.** None beyond the new network that the ledger's format already needs.

**What failed.** We first took an `Unimplemented` answer for a mismatch. A proxy's 404 looks the same, and would have stopped all confirmations while the ledger was down.
