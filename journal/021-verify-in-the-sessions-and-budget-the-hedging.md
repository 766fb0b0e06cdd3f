# Verify in each member's session, and give hedging a budget

## The problem

A load generator must submit and verify 250,000 transactions a second in a few cores, on a machine
that it shares with the committee. Each needs a Merkle path checked, and each batch a 1 ms BLS check.

## The design

One task routes, and only keeps books. One task for each member checks paths, so that work spreads
over cores. A header's certificate is checked once, off the runtime's threads. Those who bring the
same header wait for that check; those who bring a known one read a copy of the cache, and do not.

## What we measured

    cargo run --release -p larkspur-client --example bulk_cost 250000

It plays 4 s against 31 members that replay answers at once, so the wait is mostly the client's
own. The machine had 32 cores, and a load average of 20 to 45 from other work.

| version | CPU a transaction | p99 |
|---|---|---|
| first: 2 threads, the system's allocator | 8.4, 9.7, 13.9 us | 1.1, 2.7, 5.4 s |
| now: 4 threads, mimalloc, yielding, a budget | 8.2, 7.7, 6.8 us | 5, 6, 22 ms |
| now, at 40,000 a second | 16 us | 8 ms |

We changed four things at once, so the table does not say which one helped most. Two threads were
simply too few for two cores of work.

## What the failure showed

A profile of the first version had the router closing links. The members were all honest. Starved of
CPU, the client had convicted them and resent their backlogs, which starved it further. We had
guessed that judging members against one another made this impossible. It does not when the delay is
our own, and uneven. We made two changes.

- A session yields after each large group of paths. tokio would otherwise let it read 128 messages
  in a row, while other members' answers lie unread.
- Convictions may move 65,536 transactions. The budget is earned back at a tenth of what is
  confirmed, plus 4,096 a second. Whatever the rules get wrong, they add no more load than that.
  A broken connection is no judgement, and costs nothing.

The price: in the model of entry 020, ten members that freeze under a burst of 400,000 hold up part
of it for 9.4 s. The promised cases, at peak load, stay within the budget and did not change.
