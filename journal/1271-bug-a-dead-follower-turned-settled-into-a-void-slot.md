# 1271. Bug: a dead follower turned "settled" into a void slot

**Found by** an independent tester.

**Seen.** On Ethereum, a payment was sequenced and also forced. With the follower killed, `status` and `fate` said `settled_ahead` at a void slot that the settled head had passed.

**Cause.** The Rust client fell back on the contract's slot, whatever the settled head was.

**Fix.** Once the head has passed the slot, the look-up gives the follower's failure, or `catching_up` if the follower does not know the transaction. A ledger-only transaction's slot is exact, so it still gets its forced proof. The other SDKs have no such fallback.

**Tests.** `a_void_slot_is_not_given_for_a_settled_payment_while_the_follower_is_down`.

**Cost.** The fate of such a payment now waits for a follower, as that of any sequenced payment does.
