# 3365. Bug: with an expired token, a paid order was unknown

**Found by** independent testers. A later `pay` of a settled order ended as unknown, in every call, once its token had expired. So did `pay --force` of a paid order that was too large for the contract's old limit.

**Cause.** A refusal that is never to be retried ended the whole call, before the question about the attempt's fate had its answer.

**Fix.** In all three SDKs, such a call then asks the members and the ledger once, as `outcome` does. If that shows nothing, it reports the first refusal. It still does not force what the members refuse for good, as the caller can mend that at once and for free.

**Tests.** `a_paid_order_is_paid_although_its_submission_is_now_refused_for_good` in Rust and Python, and "after a refusal of what a member sends on" in TypeScript. Two older tests needed an unknown outcome for an order that a member had sent on, and now silence the look-up too.

**Cost.** If the ledger hangs, such a refusal is reported at the call's deadline, and not at once.
