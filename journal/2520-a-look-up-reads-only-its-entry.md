# 2520. A look-up reads only its entry

**Problem.** A look-up and a settlement proof decoded and hashed their whole batch, so the busier the network, the fewer questions it answered. Past that capacity answers fell to between 1 and 15% of it: one timeout covered
the wait for a thread and the work, so each request got its thread just before its deadline, and its result was thrown away.

**Decision.** Members already kept each recent batch's tree in pieces of 64 leaves, to prove repeats (W25). Now every node keeps them for all its batches, with the place of each transaction in the log file. A look-up reads a pointer, a subtree and a transaction.

| option | why not |
|---|---|
| Cache decoded batches | Two million users ask about random ones. |
| The old `.trees` files as they were | Memory held a row for each batch, which capped them at nine hours of a busy log, and they did not say where a transaction is. |
| Find the batch in the log's own index first | That is a direct read of up to 90 KB for each log file, of which eight are cached. |
| Lengths and checksums of slots in the batch's record | Old logs would stay slow, and the record is read whole. |

None of those was built. What was:

- **A running index is the address.** It gives the file and the pointer, so memory holds nothing for each batch. Positions and indexes rise together within a segment, so the first or last batch of any log file in that segment converts one to the other.
  A round that lies wholly inside one log file still takes the log's index.
- **An id does not cover its signature**, so the leaf alone would have let a damaged signature through. Each entry has a CRC of it.
- **A cut log gives its indexes to other entries.** The old files went by the store's id alone. That was enough for members, but the ledger sets the losing side of a fork aside. So a start deletes any file that reaches beyond the log.
- **Runs of ids are searched by interpolation**, as their keys are uniform. That should take two pages in place of eleven. We did not time it alone.
- **The ledger asked its writer about every id**, and the writer answers after its next sync. It now looks among the settled batches first.
- **Overload shows in the age of the oldest waiter**, whatever a job costs. At 250 ms newcomers are refused at once, for the party or for all.
- **A follower's proof of a pruned position** read an archive's headers at each step of its search. It now remembers where archived batches lie, and caches rounds by size, and no longer the last 16. We have not measured that.

It costs 57 bytes an entry for as long as the batch is kept, where members had 42 until the history bound.

## The numbers

Four members, the ledger, a follower and the client all shared three cores, and other work shared the disk. Each figure is one run. CPU is all that the node used meanwhile, for each answer. [The reports](3141/reading) have more.

    larkspur-appbench look-ups --rate 4000 --seconds 8 --trial-seconds 1
    larkspur-appbench look-ups --rate 40000 --seconds 5 --trial-seconds 1

| a second, and CPU for each | batches of 127, by id | by position | batches of 1,801, by id | by position |
|---|---|---|---|---|
| member | 22,500, 74 µs | 26,500, 68 µs | 16,500, 94 µs | 26,000, 69 µs |
| follower | 22,600, 94 µs | 24,000, 96 µs | 21,800, 104 µs | 24,700, 94 µs |
| ledger, settlement | 16,800, 120 µs | 19,500, 119 µs | 17,100, 136 µs | 20,600, 117 µs |
| follower, settlement | 24,000, 92 µs | 24,600, 93 µs | 24,300, 96 µs | 24,700, 94 µs |

A second client, in Python, asked by position, first of this build and then of `4e01fe61`. The ranges are over the member, the ledger and the follower's settlement. The worse row of this build is the worst run that we saw, and we do not know why it was slower.

| | batch | read for each | CPU for each | a second |
|---|---|---|---|---|
| `4e01fe61` | 128 | 62 to 66 KiB | 490 to 630 µs | 1,800 to 3,200 |
| `4e01fe61` | 3,478 | 1,330 to 1,400 KiB | 4,400 to 4,700 µs | 280 to 430 |
| now | 126 | 4 KiB | 70 to 120 µs | 15,900 to 24,300 |
| now | 1,639 | 4 KiB | 140 to 200 µs | 7,200 to 10,800 |

With its files in memory, a follower with 10 million entries took 98 µs by id and 86 by position, and one with 100 million took 111 and 95 (`larkspur-appbench history --entries N --trial-seconds 2`).

The target was 30,000 a second on four cores of the node's own, under load. We had no such cores. At these costs it takes from two to over four.

## What failed

**Offered twice its capacity, a follower answers only 47%, where the target was 90.** It refuses the rest within a median of 25 to 48 ms. We had assumed that the disk's threads would stay the limit, so that a refusal is nearly free. But the read is now the smaller part
of an answer, and the rest is HTTP, which a refusal pays too. If a refusal costs a share *r* of an answer, a server that is short of CPU answers (1 − 2*r*) / (1 − *r*), so 90% needs *r* under 0.09. Only leaving requests unread could give that, and it is no refusal.
The client's 8,000 connections also took their CPU from the same three cores.

**Timing only the wait left a look-up unanswered on a stuck disk.** Two tests hung. Members and followers now give up after 2 s in all.

**The first version read each new batch's record back** to find its transactions. The writer now remembers that for the last 64.

A look-up no longer finds damage in the rest of its batch. The scrubber does.
