# 1508. Bug: `deploy` succeeded before finality

**Found by** two independent testers.

**Seen.** `ethereum deploy` exited with 0, and a reorganisation removed the contract. Members confirmed 18,000 transactions that could not settle until somebody deployed it again.

**Cause.** It returned at the latest block.

**Fix.** It has the loop of forcing and closing: it sends for as long as the latest block lacks the contract, and returns once the block of the deployment is final. All three now also outlast a minute in which the node lacks the contract or refuses the transaction.
`dev` and `bench` do not wait, as nothing reorganises their chain.

**Test.** `deploying_waits_for_finality_and_outlasts_a_reorganisation`.

**Cost.** The command takes 13 to 19 minutes on Ethereum.
