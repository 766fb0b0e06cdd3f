# 2392. Where the time goes at `4e01fe61`

The main job at full size, beside the limit of its machines, before any change for speed. It decides what we work on first: the machines mostly waited, so the members' coordination changes.

Pairs are p50/p99 in ms. [The summaries of every run](2392/runs.txt) are kept. Each machine ran `larkspur host`, beside a sampler of its processors, links and disk. Each row is one run, of 8 to 30 s, with default traffic and rounds of 2 s.
In all of them every confirmation settled at its position, and no outcome was unknown. **Eight ended with member 9 not ready**, and three of those failed the check of recovery (B14).
Its host took five of its cores, and it was still catching up. By [our method](../docs/benchmarking.md) those three have no figures to publish, and are here to show the limit.

## The machines, and their limit

There were 31 virtual machines of eight cores (EPYC family 25, with IFMA) in the `continent` topology. Their hosts took up to five of the eight cores (*steal*), and **which machines were slow changed within minutes**. Traffic goes through tunnels that use the same cores.

With no sequencer running, and all sending to all, the median machine took in 2.6 Gbit/s, and the three worst 1.09 to 1.36. A synced write of 4 KiB took 0.2 to 0.5 ms, and large ones ran at 0.9 GB/s or more. So links are a limit, and disks are not.

| the limit, in transactions of 382 bytes a second | how it is counted | |
|---|---|---|
| Today's design, with ten down | Every survivor takes in every byte, so the worst link decides. | **357,000** |
| Any design, with a region down | f+1 members receive and check each transaction, and every core and link is full. A calculation, from measured costs. | **935,000** |

The least latency is 101/137 with all up, and 144/181 without region 1. That is the network's delays, two syncs, the checks, and a block every 12 ms.

## The main job

The leader is dead from 6 to 9 s, and region 1 from 14 to 19 s. The promise is 300/1,000 in every 5 s, with nothing refused.

| offered a second | the worst 5 s | refused | longest gap, ms |
|---|---|---|---|
| 150,000 | **336**/750 | none | 219 |
| 250,000, three runs | **350**/881; **496/∞**; **725/∞** | none; 0.2%; 0.3% | 176; 428; 424 |
| the same at `a531fb94`, two runs | **393/1,180**; **721/2,310** | none | 121; 819 |
| 350,000 | **∞/∞** | 16% | 2,583 |
| 500,000 | **∞/∞** | 22% | 2,733 |

So on these machines the number is under 150,000: **less than half of this design's limit, and a sixth of the hardware's.** A later set of machines was better, as the last section shows.

## The phases, and what the machines did

Each cell of the phases is a member's mean in ms: the median member, the 90th percentile, and the last.

| | 40,000 | 250,000 through failures, the best run | 500,000, no fault | ten down, offered 600,000 |
|---|---|---|---|---|
| **A request** | 188/303 | 272/732 | 965/∞ | 97% refused |
| Admission | 1, 2, 3 | 11, 16, 25 | 208, 320, 367 | 1,098, 1,397, 1,543 |
| Bundling | 10, 11, 11 | 10, 15, 17 | 11, 26, 35 | 12, 14, 28 |
| Proposal | 76, 93, 96 | 109, 119, 121 | 259, 389, 452 | 815, 1,012, 1,241 |
| QC | 47, 59, 76 | 73, 80, 83 | 116, 136, 163 | 102, 151, 220 |
| Derivation | 13, 18, 18 | 21, 23, 25 | 121, 929, 3,431 | 7, 11, 14 |
| Certificate | 40, 52, 56 | 63, 67, 73 | 90, 109, 119 | 79, 104, 112 |
| The log's longest lag, in s | 0.1, 0.2, 0.5 | 0.1, 0.3, **5.3** | 0.1, **9.2, 38.5** | 0.1, 0.2, 0.2 |
| **The median machine's eight cores:** computing | 1.0 | 2.3 | 3.8 | 0.6 |
| the kernel and tunnels, mostly sending | 1.0 | 1.1 | 1.3 | 0.6 |
| stolen | 1.4 | 1.0 | 0.7 | 0.8 |
| idle | 4.4 | 3.6 | 1.8 | **6.1** |
| Its threads that waited for a core | 0.2 | 1.4 | **4.2** | 0.1 |
| Its disk was busy | 29% | 25% | 20% | 20% |

At 500,000, checks of signatures took 1.5 of a member's 3.8 cores, the replica and links 1.2, and deriving and indexing 0.3. The ledger used 3.4 cores, and its one reader got half of the log's rate, and fell 13 s behind.

## Why the last were last

1. **They waited: a slow leader closes the window.** With ten down, the slowest machine led for its whole term, and stretched its blocks to 130 ms. Its jitter read as a queue, so the window fell from 44 MB to under 6. **10,000 to 30,000 a second were confirmed, on machines that were three quarters idle.**
   That happened in two runs of two at 600,000. It also happened with 100 members, and at the design's 40,000, of which 20,000 to 37,000 were confirmed. With all up, a slow leader takes the median from about 165 to between 196 and 299.
2. **The tail: slow machines fall behind unseen.** The last members had 3 to 5 cores stolen. No quorum needs them until a region dies. Then nothing is confirmed for 2.6 s, while they fetch whole batches.
   When ten died 3 s after ten returned, one slow member needed 6 s for 480,000 transactions, and everyone waited.
3. **They were busy: bulk work has the replica's priority.** At 500,000 the replica queues for a core behind the checks, and blocks stretch from 32 ms to 160.
4. **A peak starts cold.** The first three seconds of 500,000 confirmed 105,000, 229,000 and 295,000. Cold connections make a queue of 220 ms, which narrows the window. A burst of 300,000 had a p99 of 2,324, and 5,665 were refused.

## A hundred members, world-wide

They had four cores each, in seven regions. Three message delays and the trip to the leader take 240 to 390 ms.

| offered a second | result |
|---|---|
| 10,000 | 518/728. A member already uses 1.9 cores with its kernel, and reads 12 MB/s for 4 of payload. |
| 40,000 | 853/1,995 |
| 100,000 | About 60,000 a second were confirmed, and a third refused. |
| 40,000, while two regions die | A slow member then led, and the rate fell to 10,000. |

## The peers, on the same 31 machines

Both had syncs on and 382-byte transactions. Neither checks clients' signatures, gives a proof or settles. Their parameters were reasoned and hardly tuned, and their load does not leave a slow member, so two slow machines make their p99 infinite. Compare medians.

| | 40,000 | 250,000 | 500,000 | 250,000, after members are killed |
|---|---|---|---|---|
| Mysticeti | 177 | 1,120 | It confirmed 220,000. | 3,800, with eight killed |
| Multimmit, which tolerates only six faults | 228 and 353 | 488 and 517 | 646, and it confirmed 432,000 | It stopped, with six killed and two slow. |
| Larkspur | 176 to 196 | 238 to 455, in the first 5 s | 965, and it confirmed 472,000 | 317 to 545, with eight killed |

## What a prototype gained

The prototype was unsafe, throw-away code, and is not in this repository. It ran on other machines (with a median link of 3.5 Gbit/s), **with nothing posted or settled**.

- *Quick* hands over from a slow leader, keeps the window above 400 ms of the offered rate, gives the replica a thread and the checks a lower priority, and checks larger groups.
- *Twelve copies* adds holders. They were placed once, by each machine's speed at the start, and votes proved no availability.

| the worst 5 s | unchanged | quick | twelve copies |
|---|---|---|---|
| 250,000 through failures | **377**/930 | 249/623 | |
| 350,000 through failures | 245/823 | 248/836; 278/872 | |
| the same, with one part alone | | leader 260/**1,073**; priority 264/934; window **1,368/∞** | |
| 450,000 through failures | | **1,344/∞**, with a gap of 1.7 s | |
| 500,000 through failures | | | 217/385 while all were up, and then **836/∞** |
| 700,000, no fault, after the first 5 s | | **487/1,638** | 224/315 |
| 300,000, ten down | **934/∞** | **901/∞** | |
| 500,000, ten down, the last 2 s | | | **461**/733 |
| 40,000, the whole run | 152/225 | 156/203 | |

What that shows:

- **One run proves nothing.** The unchanged code missed at 250,000, and held 350,000 six minutes later. *Quick* held three runs of three up to 350,000, which suggests a gain and does not measure one.
- **A window that is merely held open is no cure.** Alone, it gave the worst run.
- **Fewer copies do raise the ceiling**, but holders must move as machines change.
- **The median gives out before the machines do.** Runs that held had only 20 to 55 ms to spare. So a design that adds a message delay can lower the number that matters.
