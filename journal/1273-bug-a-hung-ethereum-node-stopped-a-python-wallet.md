# 1273. Bug: a hung Ethereum node stopped a Python wallet

**Found by** an independent tester.

**Seen.** With 100 payments in `wait_settled` and a node that did not answer, a new `pay` ended as unknown after 88 s.

**Cause.** Each call to the node held a thread of asyncio's default executor, and the wallet's writes queued behind those.

**Fix.** The node has 16 threads of its own. A call's time limit includes its wait for one.

**Tests.** `test_a_node_that_hangs_leaves_the_programs_threads_free`.

**Cost.** Up to 16 more threads for each client.
