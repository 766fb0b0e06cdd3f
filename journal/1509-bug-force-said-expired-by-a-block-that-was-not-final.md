# 1509. Bug: `force` said `expired` by a block that was not final

**Found by** an independent tester, by reading.

**Seen.** With finality stalled, `force` said `expired` as soon as the latest block was past the expiry. A reorganisation could still have given the transaction a slot.

**Fix.** It says so only once a finalized block is past the expiry and has no slot for it. Until then it goes on, and reports the slot if one appears.

**Test.** `forcing_says_expired_only_by_a_final_block_and_then_the_transaction_has_no_slot`.

**Cost.** That refusal comes up to 19 minutes later.

## A transaction that is reorganised away after its expiry

The same test plays this. The contract refuses those bytes from then on (Y6), and it must: members forget ids by that rule. No slot had been promised, as a slot counts only in a finalized block, and the caller gets a final `expired`.
Signing the payload again is the caller's decision, as one that is not ledger-only may have been sequenced meanwhile. So this breaks no promise.
