# 2463. A budget that follows the uplink's queue

## The problem

Four readers that replayed the log filled members' uplinks of 100 Mbit/s, and votes waited in those queues. At 1,000 transactions a second the median went from 157 to between 340 and 450 ms. Posting a backlog after an outage of the ledger did the same, up to 338.

## The options

| option | verdict |
|---|---|
| A setting | No default suits both 100 Mbit/s and a follower that must outrun a log of 134 MB/s. |
| Following `larkspur_queue_seconds` | That is a quorum's queue, and not this member's. |
| The protocol's round trips | They come once a second, and wait for two replicas. |
| A rate that falls when the links' own probes queue, as with LEDBAT | Chosen. [Flow control](../docs/flow-control.md#the-budget-for-backlogs) has the rule. |

A busy machine looks like a queue, and would hold the rate at its least. So each new byte of the log also earns two, and settlement and one follower cannot fall behind because of the budget.

## The result

With the same four readers, two runs had medians of 170 to 184 and 159 to 186 ms, and a p99 of up to 490. They were on four busy cores, before the last two changes below. After them, one run had 152 to 169, and up to 346. Posting a backlog was tested only in a model of the uplink, in simulated time.

## What we got wrong

That model found three errors.

- The rate rose only on an attempt that failed, and no time had ever passed before one. It stayed at 26 MB/s on an uplink of 125.
- Quick doubling came back 5 s after a queue, just when the rate was near the uplink's. It overshot, and the queue was over 50 ms for 18% of the time. It now waits for 30 s.
- Posting raced the first reader for the budget, and got a fifth. They now alternate.

The budget is spent a batch at a time, so one of several MiB still fills a narrow uplink while it leaves. Pacing at the socket would end that.
