# 1524. Bug: `deploy` could succeed by an abandoned fork

**Found by** an independent tester, by reading.

**Seen.** In a test, a reorganisation removed the contract while the request for the finalized block was delayed. The call succeeded, and no block had the contract.

**Cause.** It read the deployment's block number at the head, and compared that with a finalized block that it fetched later.

**Fix.** It fetches the finalized block first, and requires a head that is no lower.

**Test.** `deploying_does_not_succeed_by_a_block_that_was_replaced_between_two_requests`.

**Cost.** A node that has no finalized block fails the command before it sends anything.
