# 1262. Bug: an empty `eth_call` made a settled transaction dead

**Found by** an independent tester.

**Seen.** With one call in four answered `"0x"`, as a provider does when its backend lacks the block, `larkspur fate` exited with 7 for a settled transaction in up to 13 tries of 600. Python and TypeScript did the same behind a follower that said `not_found`.

**Cause.** All three SDKs took an empty answer for a block from before the deployment, and so for "no slot". Another call, for the same block, then supplied the round.

**Fix.** In Rust an empty answer for a slot, a digest or the newest round means "none" only if the contract's own `closedInBlock(0)` is after that block. Members, followers and posters share that code.
Python and TypeScript take only an answer of the exact length, and otherwise refuse with `catching_up`.

**Rejected.** To make every empty answer a failure in Rust too. Every node of a new network would then report a lost ledger until the deployment is final.

**Tests.** `an_empty_answer_shows_the_absence_of_no_slot_and_no_round`, `test_ethereum_node.py` and `ethereum-node.test.js`.

**Cost.** Three more requests after an empty answer. Until the deployment is final, the Python and TypeScript `fate` of a ledger-only transaction refuses, where it said unknown.
