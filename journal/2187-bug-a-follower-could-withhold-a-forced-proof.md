# 2187. Bug: a follower could withhold a forced proof from Python and TypeScript

**Found by** a review. On Ethereum, a follower that denied a forced transaction, or was down, kept `wait_fate` waiting for ever.

**Cause.** Only Rust built forced proofs from the contract's events.

**Fix.** Both SDKs now do so in `inclusion`, and so in `fate` and the wallet. The follower has 2 s to give a final proof first. They read the slot and the settled head in one finalized block, check the round's events against its digest, and halve a range that the provider refuses.
As in Rust ([1271](1271-bug-a-dead-follower-turned-settled-into-a-void-slot.md)), a slot that may be void is not given once the settled head has passed it. Only a settlement proof has that transaction's position, and that takes a follower.

**What failed.** The first version passed on the follower's refusal while the slot's round was still open, so one `pruned` ended the wait.

**Tests.** "A follower cannot withhold a forced proof" and "a void slot is not given for a settled payment", in both SDKs, on a local chain.

**Cost.** A look-up by id that the follower does not settle makes three more requests to the node, and more once it has a slot. With one's own follower, `fate` looks an unsettled transaction up twice. A client keeps the last round that it has read, of up to 6 MiB.
