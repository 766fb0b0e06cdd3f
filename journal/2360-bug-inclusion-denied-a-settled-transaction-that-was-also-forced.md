# 2360. Bug: `inclusion` denied a settled transaction that was also forced

**Found by** an independent tester. It came with [2187](2187-bug-a-follower-could-withhold-a-forced-proof.md), and 0.2.0 did not have it.

**Seen.** On Ethereum, a payment had settled, and also had a forced slot in a round that was not final. While the follower was paused or down, `inclusion` in Python and TypeScript said that the ledger knew nothing of it.

**Cause.** Such a slot has no proof yet. A follower that had failed, or had not answered in 2 s, then counted as one that had found nothing. That was meant for `fate`, where it only gives "not yet known".

**Fix.** Without a proof from the contract, `inclusion` gives the follower's answer or its refusal. Only `fate`, and so its wait and the wallet, still go on without the follower, as the round will bring a forced proof.

**Tests.** "A slot in an open round does not hide" the follower's refusal, or a slow follower's proof, in `test_forced_proofs.py` and `forced-proofs.test.js`. Beside them, "fate does not wait for a follower" guards what had to stay.

**Cost.** In that state, `inclusion` waits for a follower that hangs until its deadline.

**Left.** If the Ethereum node hangs, a look-up of an id that the follower does not know waits until its deadline, and TypeScript then says `unreachable`. The tester saw that once. It is a cost of 2187: only the node can show that the follower withholds nothing.
