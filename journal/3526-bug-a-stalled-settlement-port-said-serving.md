# 3526. Bug: a stalled settlement port said SERVING

**Seen.** An independent tester stopped a follower's Ethereum node. Its settlement port answered look-ups with `stalled`, and gRPC health checks with `SERVING`.

**Cause.** The health check looked only at alarms.

**Fix.** It also needs what `not_found` needs: that the follower has just been level with the ledger. The follower's `/readyz` is about its other port, which still serves the log, and is unchanged.

**Cost.** While the ledger is down, a balancer that goes by this check also withholds the old proofs that the follower could give.

**Test.** `a_settlement_port_is_not_serving_while_its_ethereum_node_is_down`.
