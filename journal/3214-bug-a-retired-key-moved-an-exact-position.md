# 3214. Bug: a retired key moved a payment's exact position

**Found by** an independent tester, in the fix of [3204](3204-bug-the-online-check-took-a-retired-keys-forgery.md).

**How it showed.** A ledger-only payment was at 2:0. Forced proofs by a retired key put it at the empty slots 3:0 and 4:0, and the online check gave each as its exact position.

**Cause.** The ledger's confirmation could have any earlier position. That is right only for a transaction that the committee has sequenced before its slot.

**Fix (H17).** An id has only one forced slot. So in all three SDKs, an earlier position confirms a proof only if it is not a forced slot. This needs no transaction, so it also holds where a proof is checked alone.

**Cost.** None. The ledger still confirms only the position, and not the number or time of a retired key's round.

**Tests.** `a_retired_key_cannot_give_a_forced_payment_another_slot`, `test_retired_keys.py` and `retired-keys.test.js`.
