# 2660. One reader of whole batches

## The problem

A member that catches up from bare parts ([2482](2482-keep-batches-with-bare-parts.md)) has only the ids of what it missed. Its feeds and look-ups then failed, and so did its turn at posting, on which settlement relies (G14). So no member could take a bare part.

## Decisions

| question | chosen | instead of |
|---|---|---|
| Who is asked | One list for every reader and for repair (`member/src/holders.rs`): two random peers, the ledger and archives, and then the other peers. It reuses the hedged fetcher that archives and followers have. | Members' URLs first. Anyone can flood a public port. |
| Whether to store what is fetched | No. Memory keeps the last batch for clients. | Writing `Record::Parts`. Each batch would be fetched only once, but any client could then make a member write, and the reader would need the replica's writer. |
| An assignment that has a bare batch | The member names the height when it next asks. The ledger treats that as being late, so it reassigns at once and suspends the member. | Fetching it, over the link that made the member fall behind. Or declining at no cost, which a faulty member could repeat for ever. |
| The pace for clients | One fetch at a time, none while the member is behind, and each paid for at the budget's rate alone. | Spending from the budget as usual. Each byte of the log earns two there, so readers could have tripled what a full link takes in. |
| A feed that another node asks for | It is served only from the member's own disk. | Fetching for it. Two members could then ask each other for what neither has. |

Only the chosen options were built. With fewer copies, `WholeBatches::fetch` is the one place that must learn to gather parts. Its callers give it a header and get a batch.

## The result

    larkspur-appbench old-log

Ten members on `continent` have links of 100 Mbit/s, and three are down, so every quorum needs the member that is read. They confirm 1,000 transactions a second. Pairs are p50/p99 in ms, on 16 or 32 idle cores.

| | latency | MB/s read |
|---|---|---|
| No reader, four runs | 165/200, 172/193, 171/192, 169/191 | |
| Four readers at a member with whole batches | 158/192, 146/182, 163/189, 160/185 | 11.8 to 11.9 |
| Four readers at a member with all 289 batches bare, **one run** | 137/159 | 4.8 |

The leader changes between phases, which moves the median by up to 40 ms. Nothing was refused.

## What we got wrong

- The first three runs showed 11 MB/s at the "bare" member, which had only 26 to 29 bare batches of 383. It had caught up from the ledger while it was cut off from its peers. The benchmark now cuts that route too, and reports the count.
- A member that had declined was at first given nothing at all until its assignment was taken over. Members that had each declined one could then not take over from each other.

## What is left

Both clients and a member that takes over fetch one batch in each round trip, which is slower than a busy log grows. Other members then outrun that poster (G15), and the SDK leaves that feed. Asking for runs would mend it.
