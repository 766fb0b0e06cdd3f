# 2861. Gather parts from their holders

## The problem

With fewer copies, every batch at every member has bare parts under a high load, and no member has any batch whole. The reader of whole batches ([2660](2660-one-reader-of-whole-batches.md)) asked peers for whole batches, one in each round trip, and members declined assignments that they lacked.
Nothing would have settled.

## Decisions

Only the chosen options were built.

| question | chosen | instead of |
|---|---|---|
| How to find the holders | Ask every peer which parts it has, and request parts in the order of the answers (W29). That is two round trips to near members, and silent ones cost nothing. | Asking one peer after another for whatever it has. That needs no query, but five or six round trips, and a timeout for each silent peer. |
| How much to ask of one peer | A quarter of what is missing | All that it has, which is a burst of 2 MB on one uplink, and all that a liar needs to delay the batch. |
| Who gathers | The member that posts the batch, or serves it in a feed. Each byte then crosses the committee's links once more for each reader, spread over all members. | The ledger and followers. That saves 0.4 copies for each reader, but every reader and all three SDKs would need bare parts. |
| Where parts are read | The store | Recent batches in memory. Posting is up to a second behind, which would take 250 MB more. |
| Members without links | A public call, `Holder`, that reads only the member's own disk | Their feeds, which must gather too, so that two leavers could wait for each other. |
| The pace for clients | The budget's rate, and a quarter of what the member takes in of partial batches. Six at once. | The rate alone. Any queue takes it down to 4 MiB/s, and a feed's helper needs 12 at 600,000 a second. |

## The result

On 31 machines with 12 copies, at 600,000 a second while the leader and then a region failed, all 15,000,000 transactions settled. The ledger took in 236 MB/s, which is the log once.
The median member's background threads, which post, gather and serve, used 0.13 cores. That is [one run](2861/runs.txt).
In another, at 280,000 a second, an archiving follower read the members' feeds, and was never over 1.3 s behind.

After the ledger had been down for 90 s, a backlog of small batches was posted at only 45 to 100 a second, as a poster gathered eight at once and sent one in each post. It now gathers up to 40, and posts them together.

## What is left

- The store reads a batch's whole blob for any of its parts. It writes past the page cache, so those reads come from the disk.
- No follower has read a committee with fewer copies at 600,000 a second.
