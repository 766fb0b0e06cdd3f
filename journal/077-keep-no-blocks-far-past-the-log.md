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

## What the first version broke

"What it drops it can fetch" was not quite true. At each new view, a member forgets the blocks that its
newest QC does not lead back to. R8 dropped that QC's block, so the member forgot all that it had
fetched, and began again. That matters when blocks commit but no header gets a quorum without this
member, as there are then no batches to fetch instead.

We found it by putting a pause of 11 to 14 s, among blocks every 40 ms, before drawn scenarios. In one,
the others piled up 198 drafts before R8, and with it 488, at which the run failed. Now a member forgets
nothing while its newest QC is over 200 past its log, and they pile up 200. The figures above and below
are from before this fix. With it, seeds 400,000 to 799,999 all pass.

It has a price. A member that is that far behind, and hears blocks' QCs but no report, keeps every block
that it fetches. Paused for 30 s and then deaf to reports for 10 s, it goes over the simulator's 512
blocks, as it did before R8. The first version stayed within them. We prefer that to a member that
cannot catch up, as it asks for a report five times a second, and one answer ends the fetching.

## What it costs

**A member comes back no later.** We ran real processes before and with R8, three times each, in turn,
on a shared machine of 32 cores:

```sh
larkspur bench --members 10 --rate 40000 --seconds 92 --round-seconds 3 --topology loopback --seed 1 --faults FILE
```

The seeds were 1 to 3. `FILE` pauses member 1 from 3 s to 11 s, member 2 from 17 s to 32 s and member 3
from 39 s to 69 s, and wipes member 4 at 78 s. We read `/metrics` every 50 ms. A member was back once it
voted, was ready, and was within 8 batches of member 0.

| | before | with R8 |
|---|---|---|
| Seconds until back, after a pause of 8 s | 1.3, 1.3, 1.5 | 1.5, 1.3, 1.3 |
| of 15 s | 1.9, 1.7, 1.6 | 1.5, 1.5, 1.4 |
| of 30 s | 2.8, 2.9, 3.1 | 2.7, 2.8, 3.3 |
| after a wipe | 5.0, 6.6, 6.3 | 5.8, 6.5, 5.8 |
| The run's p99, ms | 121, 135, 123 | 136, 118, 157 |
| The largest member, MiB | 452, 422, 470 | 516, 440, 420 |

No run broke a promise, or left a transaction unconfirmed. These runs show no saving of memory either.

**A committee whose logs are all 200 behind must wait for a TC.** In the simulator, with a block every
40 ms and no order votes for 13 s, the next confirmation came 1.6 to 4.7 s after they were let through
again. Before, it took under 50 ms. With f members dead, wiped or lying, it took at most 5.5 s.

By our reading, a lying leader can bring that about: it gets QCs for 200 empty blocks, withholds
the commit, and hands over. The honest leader after it then loses its view, and is benched. The next honest
one commits, as it follows a TC. No lie in the simulator does this.
