# Keep no blocks far past the log

## The problem

`larkspur-sim campaign --from 400000 --seeds 100000`, on seeds never played before, failed once. In
seed 477254 a member was paused for 18 s, and then held 562 blocks. The simulator allows 512.

We took it for the [known case](030-the-simulator.md#what-is-left) of views that keep failing. It was
not. A member drops proposals when it is 500 batches behind, but it learnt that only from a peer's
*report*. One that wakes first reads all that waits in its sockets, and the report queues behind
that. After a pause of 60 s it held 1,477 blocks. Only the links' buffers bounded it.

The 100,000 seeds that we had played before missed it, as few pauses are so long among blocks so fast.

## The options

The simulator's limits stay as they were. Two stories in `crates/sim/tests/catching_up.rs` judge: a long
pause, and a committee that gets QCs but no order votes, so that *every* log falls far behind the QCs.

| option | the long pause | no order votes |
|---|---|---|
| As it was | 1,477 blocks | 25 more blocks each second, and over 512 within 20 s |
| Drop what is 400 past the log | within limits | **Never commits again**: all drop the block that would bring a commit |
| The same, but keep one block after each TC | within limits | 401 blocks after 30 s and 418 after 120 s. But 368 became drafts at once, where 256 are allowed |
| The same, at 200 (R8) | within limits | within limits |

We chose the last. At the usual 32 ms a block, 200 are over 6 s, and a member stops voting on bundles
at 48. What it drops it can fetch, as blocks or as certified batches.

It also narrows the known case. Past 200, a failed view now adds one block at a voter, and not a term's
worth. That is still no fixed bound.

With R8 the same 100,000 seeds pass.
