# One member kept Rust readers behind by saying `pruned`

**How it showed.** The nearest member gave one batch a second, and then said `pruned`. After 40 s, a follower was at height 12 of 1,100.

**Cause.** `pruned` sends the reader to the ledger. Leaving the ledger after any progress began a new pass over the servers, so the
same member was chosen again.

**Fix.** That visit to the ledger no longer ends the pass. It costs nothing. The TypeScript and Python feeds always finish a pass.

**Test.** `a_member_cannot_win_the_feed_back_by_saying_pruned`.
