# 725. The performance page has one table, for one commit

**The problem.** The page mixed figures from more than a dozen commits, and the README warned that the fixes had raised latency from 170/215 to 205/337 ms (p50/p99).
That came from 31 members on one machine of 32 cores, and we took it for the cost of the fixes to a real committee.

**That guess was wrong.** It was a queue for that machine's cores. We played both builds alternately on 31 four-core machines, at 40,000 transactions a second:

| | p50/p99 in three runs, ms | CPU for a transaction, µs |
|---|---|---|
| `7351ada`, before the fixes | 156/245, 149/206, 145/200 | 17.9 |
| `df182bc1`, after them | 151/196, 163/236, 151/201 | 19.4 |

The ranges overlap, and the fixes cost 8% more CPU. The raw reports of those runs are not in the repository.

**What we chose.** [The page](../docs/performance.md) has `df182bc1`'s runs, their method, and a line for each limit. Deleting the older runs would have lost misses that nobody has shown to be fixed,
and the only measurements of the SDKs, followers and ports. So they are below, as the page had them. Their raw reports stay in `journal/3141/`.

Latency runs from the moment a transaction was due until its client has verified the pre-confirmation. Load is open-loop, every signature is checked, every disk is synced, and settlement is running.
No finished run of a series is left out. Except in the first section, every figure predates the fixes in [the list of bugs](BUGS.md).

## What the fixes cost

We timed `7351ada`, before the fixes, and `8337872` alternately on one idle machine of 32 cores. Each cell is the median of three runs of
`larkspur bench --topology continent --round-seconds 5 --seconds 15`, with their range in brackets.

| members, and transactions a second | commit | p50, ms | p99, ms | CPU for a transaction, µs |
|---|---|---|---|---|
| 31, at 10,000 | `7351ada` | 165 (159 to 175) | 222 (202 to 224) | 69 (69 to 69) |
| | `8337872` | 190 (185 to 194) | 316 (281 to 361) | 70 (70 to 71) |
| 10, at 40,000 | `7351ada` | 146 (144 to 155) | 201 (191 to 203) | 22.9 (22.6 to 23.0) |
| | `8337872` | 146 (145 to 148) | 193 (193 to 200) | 24.3 (23.2 to 24.8) |

We have not measured which fix costs the 90 ms at p99. With 31 members, 85% of confirmations were early, where over 99% had been. Seven cases of freezes, cascades, swaps and a burst were
each played once at `8337872`, and every window of 5 s kept the latency promise. The worst p50 was 291 ms, which leaves little room, and the worst p99 643 ms.

At `16ba36a`, timed in the same way, 31 members had a p50 of 203 ms (194 to 209) and a p99 of 359 (302 to 417), against 173 (170 to 173) and 228 (220 to 237) for `7351ada`. From 67 to 84% of confirmations were early.
The seven cases kept the promise, with a worst p50 of 270 ms and a worst p99 of 795. On a machine whose host was short of CPU, four of them had missed it at `bffefed`, and `7351ada` missed it there too.

At `32dc075`, 31 members had a p50 of 205 ms (200 to 215) and a p99 of 337 (313 to 351), against 170 (162 to 174) and 215 (208 to 230) for `7351ada`. From 70 to 92% of confirmations were early.
The seven cases kept the promise, with a worst p50 of 276 ms and a worst p99 of 614. No member had a mirror.

At `316cfc1` the machine's host was short of CPU, so both builds were slow. 31 members had a p50 of 332 ms (246 to 341) and a p99 of 705 (378 to 802), against 289 (234 to 327) and 420 (337 to 716) for `7351ada`.
Two runs of three missed the latency promise, for each build. The seven cases kept it, with a worst p50 of 270 ms and a worst p99 of 729.

The ledger also needs twice the disk, and twice the memory for ids. The changelog of `df182bc1` lists the changes of format, and each bug's entry in the journal has its other costs.

## The committee

Each of 31 members has a four-core virtual machine. They are in four regions, on the `continent` topology, and
the load is 40,000 transactions a second for 12 s, with early certificates, at commit `a5eac5d` ([raw reports](3141/committee)).
Every transaction was confirmed and settled. The ten that are down include all of region 1; we did not try the other regions on this commit.

| | p50, ms | p99, ms | worst p99 of any 5 s |
|---|---|---|---|
| all up | 142, 140, 151 | 193, 196, 214 | 196, 203, 226 |
| 10 down | 189, 197, 194 | 417, 285, 284 | 479, 289, 297 |

With all up, a transaction takes 17 µs of each member's CPU. The median one spends 10 ms waiting for a bundle, 47 until its block arrives, 43 until the QC, 11 until other members'
checks of signatures are in, and 17 until the early certificate.

[Journal 183](183-measure-faults-overload-and-attacks.md) has the runs with faults, high loads and overload, and compares earlier commits.

A whole committee on one machine that is short of CPU is [slower than it was in version 0.1](133-time-it-against-version-0.1.md).

### Known limits

Unless they name a later run, these were measured on version 0.1, and we have not shown that they have gone.
[The journal](129-the-measurements-of-version-0.1.md#performance) has the runs. The latency promise (P3) is 300/1,000, and we judge it in every 5 s.

- **With 10 down, a quorum needs every survivor**, so one slow machine delays everyone. Several such runs missed the
  target for p99. The worst were 1,076 ms with 10 down, and 1,399 ms with 10 cut off in mid-run.
- **The first second of a load is slow**, which we put down to [TCP's initial windows](068-the-first-second.md).
- **A sudden load of 250,000 a second breaks the latency promise.** It did in 4 of 9 runs then. At `a2ebfcd` the median was 285 to 347 ms, and over 370 in the first second.
- **Offered 400,000 a second, the committee confirms 300,000 to 350,000,** where version 0.1 confirms 360,000 to 390,000 (`933e656` and `8f54ede`).
- **A burst of 450,000 transactions takes over 2 s** to confirm at p99. That is a [known issue](../docs/known-issues.md#overload-and-strangers).
- **The target of 10 µs of CPU for each transaction** was missed in 3 of 4 runs with all members up.
- **A whole committee on one 32-core machine** confirms about 100,000 a second if the processor has AVX-512 IFMA, and about
  70,000 if not. At 40,000 a second its members write 540 MB a second, and a disk that cannot sustain that breaks the latency promise.

[The threat model](../docs/threat-model.md) covers latency under attack, and [flow control](../docs/flow-control.md) under overload.

## Many connections

One member of four, at `0b9ee96`, on loopback. Quiet clients submit once in ten seconds, and busy ones as
soon as they are answered. Each row is one run of 20 s on 32 cores with a load average of 25 to 58 from
other work, so the latencies are rough. The [raw output](3141/connections.txt) is from
`cargo run --release --example connections -- target/release/larkspur http 10000 100`, and the like.

| connections | confirmed a second | p50/p99 ms | told `overloaded` | closed unanswered | member's cores | MiB |
|---|---|---|---|---|---|---|
| HTTP, 100 busy | 2,181 | 33/70 | 0 | 0 | 0.19 | 72 |
| and 10,000 quiet | 2,685 | 57/69 | 0 | 0 | 0.31 | 302 |
| and 14,000 quiet, beyond the limit of 12,000 | 2,830 | 58/106 | 2,101 | 0 | 0.36 | 346 |
| gRPC streams, 100 busy | 2,656 | 31/71 | 0 | 0 | 0.22 | 76 |
| and 10,000 quiet | 3,702 | 32/70 | 0 | 0 | 0.43 | 713 |
| HTTP, 700 busy, with a limit of 512 | 7,332 | 60/110 | 31,540 | 0 | 0.63 | 117 |
| HTTP, 1,000 busy, with a limit of 512 | 7,005 | 61/137 | 79,245 | **736** | 0.72 | 108 |

## The SDKs

One client process against a committee on the same 32-core machine (AMD EPYC, family 25, without AVX-512), with
Node 20.20, Python 3.11 and payloads of 256 bytes. Figures are thousands of verified transactions a second, at
commit `c098995`. The first three of a cell are runs with four members. The one in brackets had 31, which left the
client short of CPU. **Bold misses the target.** No transaction failed. [The raw reports](3141/sdks/c098995.jsonl)
come from `sdk/bench.py --install && sdk/bench.py --seconds 8`.

| | target | TypeScript | Python |
|---|---|---|---|
| Sign, submit and verify, many at a time | 20 | 37.9, 31.0, 36.2 (23.4) | **12.9, 8.9**, 21.1 (**7.1**) |
| The same, one at a time | 20 | 22.4, **18.2, 19.1** (**13.6**) | **14.7, 13.8, 15.1** (**12.0**) |
| Submit and verify, signed beforehand | 20 | 45.0, 38.4, 43.0 (26.8) | 46.0, 52.9, 67.9 (36.7) |
| The same, signed by a second process | | | 18.6, 20.9, 18.6 (13.1) |
| Sign alone, on one thread | | 39.5, 38.3, 38.9 (34.0) | 32.6, 34.7, 35.2 (34.8) |
| Submit what others signed, checking their signatures | | 19.1, 21.3, 21.0 (15.6) | 6.3, 6.5, 6.4 (5.3) |
| Verify files offline, with their senders' signatures | 20 | 24.3, 26.3, 28.3 (24.2) | **11.1, 12.3, 10.8** (**11.5**) |
| Follow the full feed under a load of 40,000 | keep up | 40.0, 40.2, 40.2 (**29.2**) | 39.9, 39.9, 40.2 (41.6) |
| Read the stored log | 40 | 54.8, 67.5, 59.2 (67.4) | 86.5, 82.4, 70.3 (75.9) |

With four members and an open-loop 20,000 a second, TypeScript's latency was 91/177, 82/228 and 87/157 ms. Node's
event-loop delay was then at most 13 ms at p99, and 30 ms at worst. It was 12 and 33 ms when following, and 37 and
115 ms in the worst scenario at full speed. TypeScript used about 2.5 cores at that rate.

Python is limited by Ed25519 on the interpreter's one thread. Its slow runs with many at a time, and with what others
signed, point to needless resending, which has since been [fixed](106-one-future-for-many-transactions.md)
but not measured again on that machine. On a faster one (EPYC with AVX-512) that was busy with other work, at a load
average of 40 to 74, [one run of `63d3e1c`](3141/sdks/63d3e1c.jsonl) gave Python 26.0 for signing, submitting and
verifying many at a time, and 19.1 offline.

## A follower and an application

Three runs of [`testing/appbench/measure`](../docs/benchmarking.md#a-follower-and-an-application) at `6c8964b`, on one
idle 32-core AMD EPYC. The committee has four members on `continent`, the load is 40,000 transactions a second,
and the follower is pinned to four cores. Readers and the application reach it over loopback, without TLS. Every
transaction was confirmed. The raw reports are [follower.jsonl](3141/follower.jsonl) and
[payments.jsonl](3141/payments.jsonl).

| ms, in each run | p50 | p99 | maximum |
|---|---|---|---|
| 1,000 header feeds, behind the follower's source | 11, 11, 11 | 31, 22, 23 | 72, 35, 35 |
| the same, beside 20 slow readers | 11, 11, 11 | 23, 23, 21 | 39, 41, 33 |
| 20 full feeds, behind the follower's source | 12, 12, 12 | 37, 23, 24 | 78, 31, 34 |
| the same, beside 20 slow readers | 12, 12, 12 | 24, 24, 22 | 35, 42, 34 |
| A payment, until its pre-confirmation | 184, 187, 190 | 257, 260, 257 | 297, 306, 296 |
| A payment, until its result, over 2 million accounts | 211, 215, 218 | 295, 294, 304 | 340, 356, 393 |

The follower used 1.1 cores and at most 386 MiB. The payments application used 1.3 cores and at most 850 MiB. Its
second copy caught up within 1.3 s of each SIGKILL, and reached the same state hash. A run has 40 s of feeds, and
60 s of payments after 50 s of deposits. So it does not reach the follower's pruning, nor a database with hours of results.

## Distant readers

[The benchmark](../docs/benchmarking.md#distant-readers) reads a backlog of 300 to 800 MB over a round trip of 80 ms, and verifies every batch.
Each connection gets a TCP window of 2 MiB, which is what real machines gave with Linux's default buffers. The last column stands for
servers whose `net.ipv4.tcp_wmem` has been raised. All ran in one process, with its files in memory, on 32 cores with a load average of 29 to 102 from
other work. [The raw results](3141/readers.jsonl) are those marked `after`, and [journal 180](180-read-the-log-over-several-connections.md) names the commit.

| MB/s, in each run | 40,000 a second | 400,000 a second | a million, with a window of 32 MiB |
|---|---|---|---|
| The log grows by | 15 | 150 | 380 |
| The SDK's settled feed, from the ledger, before it [read headers first](630-every-reader-compares-its-own-digests.md) | 254, 262, 264 | 242, 308, 303, 311 | 606, 566, 448 |
| The SDK's feed from one follower | 272, 124, 285 | 107, 285, 298, 298 | 460, 513, 129 |
| The same, with four sources | 284, 253, 286 | 206, 292, 294, 298 | 597, 569, 400 |
| `larkspur check` | 243, 143, 274 | 193, 287, 304, 287 | 493, 607, 216 |
| A plain sender, one connection | 25, 25, 25 | 24, 25, 25, 25 | 398, 403, 383 |
| A plain sender, 16 connections | 397, 389, 400 | 375, 401, 397, 396 | 1,067, 1,646, 1,241 |

- **With default buffers, no reader exceeds 16 windows a round trip**, which is 400 MB/s. Feeds read at only twice the growth at 400,000 a second, and could hardly keep up with a million.
- **Members post and catch up over four connections,** which carry about 100 MB/s in this model. That is less than the log grows at 400,000 a second.
- **The Python and TypeScript SDKs read over one connection.**
- The window is a model. We have not measured these on real machines, where new connections also start slowly.

## Ports under attack

One address without a token [attacks each endpoint in turn](../docs/benchmarking.md#ports-under-attack), beside a light client. This is
[one run](3141/ports.txt) at commit `a2ebfcd`, on 32 otherwise idle cores. Before the HTTP/2 server was replaced, 8 of 293 measurements on a busy machine exceeded 50 ms.

| server | attacks | median rise of p99, ms | greatest rise, ms | attacks over 50 ms | peak memory, MiB |
|---|---|---|---|---|---|
| member | 36 | 4 | 40 | 0 | 467 |
| follower | 32 | 0 | 8 | 0 | 519 |
| ledger | 30 | 1 | 20 | 0 | 1,069 |
