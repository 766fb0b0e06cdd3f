# 880. Ethereum as the base ledger

## The problem

The stand-in signs its rounds, so a round proves itself whoever brings it. Members, followers and all three SDKs relied on that. A contract signs nothing.
A spike had run four unchanged members on the contract's rounds, but only through a relay that added a signature.

## Who says that a round is true

| option | outcome |
|---|---|
| A zero key in the committee file | Under ZIP-215 it accepts a zero signature, so every forgotten caller would accept anything. The entry is an enum, and such a caller gets `needs_chain`. |
| Storage proofs | They verified in all three languages in the spike. But they need a trusted block hash, and whoever supplies that can answer `eth_call` too. |
| **One `eth_call` at `finalized`, to the verifier's own node** | Chosen. |

A certified feed was first meant to check each round that a member sends. That makes the feed wait for the node, and a merchant with no node could not follow at all.
So it ignores those rounds, and polls its own node.

## When a member may take a round from a peer

| threshold | gain | cost |
|---|---|---|
| f+1 votes for the block | A member whose node is down votes before the QC, so it never counts toward f. | A provider that fools f+1 members gets a false round certified, and then no pre-confirmation can settle. |
| **A QC** | It takes a quorum of fooled members. | With f members withholding votes, one node that is down stops views. |

Eleven of 31 operators sharing a provider is likely, and a wrong answer is worse than a stall. So it is the QC (L10), and the stall is a known issue.
We first wrote that the stall needs more than f lagging nodes. One is enough, beside f members who claim a round and do not vote.
Frozen members did that without malice, as their last claims still counted. Now only the claims of working peers count.

A leader waits 2 s, and not L9's 15 s, for the last holders of a small round. With 15 s, one node that is down would limit the log to 32 rounds a minute, which a local chain exceeds.

## Knowing that the contract is the right one

The plan was to compare the code at the address with ours. That proves too little: other creation code can leave the same runtime code, over storage that already holds false rounds or slots.
With CREATE2 the address is a hash of the creation code and its arguments, so the check is complete, and needs no node. It also lets the committee file name the contract before it exists, and makes deploying safe to repeat.
The price is that the creation code can never change for a network that is running. A later contract must ship beside this one.

## Sending

The spike's poster used alloy's cached nonces, and left a gap after a refused call or a reorganisation. Tracking receipts needs a case for each way in which a transaction can vanish.
The sender now tracks nothing but its last fees: it reads the contract, and sends what is still needed (U5). Deploying, forcing, closing and posting share that loop.

## Dead

The contract does not know the log, so only a follower can say that a transaction is absent. Believing the follower in the committee file would let one server make any user pay twice.
So that takes an explicit `--own-follower`, and the default answer is "not yet known".

## The library

alloy's provider changes the features of `syn`, `serde_core`, `smallvec`, `hashbrown` and `url`, so adding it rebuilt nearly every dependency once.
The alternative was our own encoding of transactions and calls. TypeScript and Python only read three fixed calls, so they use plain JSON-RPC and gain no dependency.
