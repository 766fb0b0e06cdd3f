# A contract that sees one header

## The problem

Settlement rests on one trusted process. Ethereum could replace it, but 95 MB/s of batches cannot go there, and a contract cannot be fixed later. What is the least that it must check?

## What it checks

| option | outcome |
|---|---|
| Prove each segment's first batch, and each void, on chain | It does not stop a lying quorum: the contract sees one header in 30,000, so the quorum can show a perfect first batch and reuse its positions in the next. And any stranger could hold up settlement, by forcing transactions whose voids somebody must pay to prove. |
| Leave senders' signatures to the members | An id omits its signature, so a forged copy would earn a true forced proof. |
| **One certified header a post, with a proof that it extends the settled tree, and Ed25519 on chain** | Rounds keep their 216 bytes, so no block, checkpoint or proof changes. Positions within the settled log are the members' and followers' to check. |

A throw-away contract showed that this fits: 239,139 gas for a real certificate of 21 members in 31, 414,697 for a post that closes a round at a height of a million, and about 300,000 to force 382 bytes. Four unchanged members ran on its rounds.

Writing it afresh changed four things:

- It kept keys as code, in the precompiles' 256 bytes each. A hundred members would have passed the limit of 24,576 bytes on code, and that closing header could never have settled. Keys now take 192 bytes.
- Its governor is gone. The poster of a closing header brings the keys, uncompressed, and the fingerprint covers only x and a sign. A false y with the right sign would stop settlement for good, so each key must be on the curve.
- It closed a round at the block's time, so two closes in one block had the same `closed_ms`, and it judged an expiry before the close that the same call made. Both now follow `LedgerState`, which the tests compare it with.
- We had planned to forbid changes to the limits on forcing. It follows them instead, as a ledger that refuses a certified closing header can never settle again.

## Gas

Each row is one change, on top of those before it.

| change | gas |
|---|---|
| SHA-512 and Ed25519 in plain Solidity | 385,552 for the first force |
| SHA-512's two loops in assembly, with four words to a value | 47,900 less |
| Adding and doubling points in assembly | 26,600 less in a test of one signature. The first force took 315,657. |
| The first version of `post` | 508,178 for the first that closes a round |
| Hashing a tree's node without allocating | 12,600 less |
| The last round's count in a slot that is written anyway, and the tips' storage filled at deployment | 90,800 less, most of which moves to the deployment. A later post went from 360,881 to 360,404, and one with 255 forced from 430,030 to 407,641. |

We guessed that the optimiser would bring plain Solidity near to assembly. For SHA-512 it took twice the gas.

We did not meet 350,000 for a force that also closes its round, which takes 355,509. Refusing to force until somebody else had closed would meet it, and would make the sender pay for two transactions.

The report comes from forge, with each call isolated. Sending the same calls to anvil 1.7.1 once gave the same gas in every receipt, and the same rounds. Deploying with 31 members took 6,432,357 there, for 21,719 bytes of code.

## Tools

forge, anvil and solc come from their makers' npm packages, by hash. The only `forge-std` on npm is somebody else's copy, so the tests declare the few cheat codes that they use.
`forge lint` left a cache that made `forge test` find no tests, so it now has its own.
