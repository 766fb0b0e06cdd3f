# 1402. Bug: on Ethereum, a wallet forgot that it had paid

**Found by** an independent tester. A key that was paid by a settlement proof or a forced proof became unknown once the follower was gone. The merchant's check refused the same proof as `needs_chain`, and could not be given a node.

**Cause.** The contract signs nothing, so those proofs never verify offline, and the wallet believed only what did.

**Fix.** Once its node has said that the round is final, the wallet writes `round.DIGEST` before the proof. The name holds the digest, so damage anywhere in the proof still shows. A proof of 0.2.0 is shown to the node once.
Each SDK has the merchant's check through a client, which asks the node and fetches closing proofs. The checkout's till uses it in place of its own retry.

**Tests.** `on_ethereum_a_wallet_believes_the_ledgers_proof_that_it_saved`, `on_ethereum_a_merchant_and_a_wallet_of_0_2_0_ask_their_node`, one in Python on a real chain, and the wallets' vectors.

**Cost.** One more file and two more syncs for such a payment.

**Rejected.** To check a proof against its own round's digest. A flipped bit in a forced proof's round would give a false position.

**What cannot be done.** A merchant with no node must still refuse these two proofs. They hold no signature but the payer's, so a payer can make up a round with any transaction, and only the chain tells the two apart.
