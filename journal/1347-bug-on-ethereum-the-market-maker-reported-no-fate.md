# 1347. Bug: on Ethereum the market maker reported no fate

**Seen.** An independent tester ran it on Ethereum. It ended in `needs_chain`, and after a kill it never started again.

**Cause.** It could be given neither a node nor a follower of its own.

**Fix.** It takes `--ethereum-url` and `--own-follower`, and does not quote on Ethereum without both. A quote that the ledger had pruned also stopped every start. It now prints that quote's id, and goes on.

**Cost.** On Ethereum its user must run a follower.

**Test.** `test_on_ethereum_it_reports_fates_and_does_not_quote_unless_it_can` and `test_a_quote_that_the_ledger_has_pruned_stops_no_start`.
