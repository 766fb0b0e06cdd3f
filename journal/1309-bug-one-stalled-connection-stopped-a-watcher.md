# 1309. Bug: one stalled HTTPS connection stopped a watcher for good

**Seen.** An independent tester stalled one connection to an Ethereum node that offered HTTP/2. The watcher posted nothing for ten minutes, and opened no other.

**Cause.** In HTTP/2 a timeout resets only its stream, so the connection stayed in the pool. Our tests used plain HTTP/1.1.

**Fix.** [The one HTTP client](1308-bug-a-slow-name-of-the-ethereum-node-stopped-members-catching-up.md) speaks only HTTP/1.1, where a call that times out takes its connection with it.
HTTP/2's pings were the other option. But a balancer that has lost its backend may still answer those.

**Cost.** Calls that overlap each need a connection.

**Test.** `a_stalled_connection_to_an_ethereum_node_is_given_up`. Without the fix, no new connection comes in 90 s.
