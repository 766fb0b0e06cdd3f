# 2521. An index of senders, by segments

**Problem.** Nothing found a sender's entries but a scan of the log: five hours for one busy day, extrapolated. A feed of chosen senders that was 2 s behind hashed every batch again for each reader, so thirty of them never caught up.

**The budget** was a fifth more of a follower's CPU, which is about 0.6 µs an entry.

| option | |
|---|---|
| A key for each entry, or for each sender in a batch | With two million users those are the same, and we expected an insertion and its compactions to cost several times the budget. Not built. |
| A sorted file of our own for each segment | As cheap as what we chose, but with its own checksums, atomic writes and cache. Not built. |
| **A record for each of 1,024 buckets of senders, in each segment of 262,144 entries, in fjall** | An entry is a keyed hash and eight bytes appended in memory. A search reads 2 KiB for each segment. |

Keys begin with an era of 16 million entries, so compaction leaves old ones alone. Time needs no index: log time rises with height, so a binary search of the headers finds it.

**Fjall can lose records silently**, as [the payments example found](103-payments-on-a-log-structured-tree.md). An index that lacks some would make an honest follower omit entries. So each record names the end of its bucket's record before, and a search that meets a gap has the index built again.
Fjall also allocates by some lengths before it checks them. We flipped 148 single bits in its files, and the follower never ended, but from the code it could. So two openings in a row that do not return also discard the index.

**Certificates would have been the client's whole cost.** 100,000 entries in a long log are in over 50,000 batches, at a millisecond each. A new format with paths to one header would have needed the tree of all headers, and new verifiers in three SDKs.
But a voucher already lets a header up to 256 later stand for an earlier one. So the index keeps the digests of each window of 256, and a page gives its excerpts that voucher. They stay ordinary pre-confirmations.

**Late feeds** take one search for many batches, and their headers from the last 4,096 in memory. Live ones share a list of each batch's slots, sorted by sender.

## The numbers

Everything shared three cores. Each figure is one run, and [the reports](3141/reading) have more.

| `larkspur-appbench history`, with 8-byte payloads | |
|---|---|
| A follower that reads 5 million from another, at `4e01fe61` | 757,000 a second, 2,984 ns each |
| The same with the index and [the trees](2520-a-look-up-reads-only-its-entry.md) | 718,000 a second, 3,238 ns each: 8.5% more |
| Building the index from a stored log | 710,000 to 960,000 a second |
| 50,000 of one sender among 5 million, verified, read by one thread | 5.4 s |
| 100,000 among 10 million, by four | 4.5 s |
| The same, with the files in memory | 3.8 s |
| 100,000 among 100 million, with the files in memory. The target was 5 s, for a follower with four cores of its own. | 5.3 s |

We had guessed that the client's signatures would be the limit. It was the disk: the log is written past the page cache, so each entry is a real read, and one thread did them in turn. A page now uses all four threads of its client, and a follower has eight, where it had two.

| `larkspur-appbench late-feeds`: 1,000 that start 10 s behind | they have caught up after | 100 live ones: p50, p99, most | the follower |
|---|---|---|---|
| `--rate 4000 --seconds 22 --senders 4000` | 7.7 s at the median, all by 8.6 s | 82, 189, 1,245 ms | 0.9 cores |
| `--rate 20000 --seconds 27 --senders 20000` | 15 s at the median, and only 845 by the end at 17 s | 173, 401, 949 ms | 0.6 cores |

The target is all within 15 s at 40,000 a second, with live ones under 0.3 s. In the second run the committee and the load left the follower less CPU than in the first, so it neither meets the target nor shows the follower's limit.
A feed still has an item for every batch, so catching up costs as many items whatever the rate.

**Not built.** Pages reach only as far back as the follower's log, and do not read archives.
