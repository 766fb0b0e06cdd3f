# 2144. Bug: two kinds of move stopped settlement on Ethereum

**Found by** an independent tester of [1850](1850-bug-offers-that-had-to-be-settled-stopped-settlement.md).

**Seen.** A plan moved all members' URLs while the watcher and the named follower were down. Nothing settled again if the plan also named a new ledger URL, or if no batch had settled yet.

**Cause.** Members offered closing proofs only at the newest ledger URL, which whoever lacks the proof cannot know. And an offer had to name a settled header.

**Fix.** They offer at the ledger URL of every epoch. An offer that names no header claims that nothing has settled. It is taken only while the receiver's own Ethereum node is current and shows the same.
No keys are retired then, so the forged offer of entry 1840 is still refused.

**Tests.** `the_follower_at_a_former_ledger_url_still_gets_offers`, and `so_is_one_that_was_made_before_any_batch_had_settled`, which also repeats the offer after a settlement.

**Cost.** Every member calls each former ledger URL every 2 s, for good. One that hangs delays its next offers by 5 s, or by 60 s if it answers the first call.
