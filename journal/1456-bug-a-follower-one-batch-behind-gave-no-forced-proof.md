# 1456. A follower one batch behind a silent committee gave no forced proof

**Found by** an independent tester. Python and HTTP clients got `catching_up` just when forcing was needed.

**The cause.** The follower shows a round only once it has every batch that the round settles.

**The fix.** Where it would say `catching_up`, it builds the forced proof from its Ethereum node, as the Rust SDK does. It withholds one that the settled head has passed, unless the transaction is ledger-only, as that slot may be void.

**The test.** `a_follower_one_batch_behind_a_silent_committee_gives_a_forced_proof`.

**What it cost.** While it is behind, clients can cause four reads of its node at once.
