# 170: A window for each source, and paced lanes

## The problem

[Journal 163](163-attack-the-built-liveness-rules.md) left two attacks open, and [159](159-steer-the-window-by-the-queue.md) a miss.

- Voters tried false holders one at a time, for up to 500 ms each, and honest leaders lost their views. It was the third flaw in fetching.
- Lanes that showed f members a false demand cut a busy honest lane: p50 went from 228 to 762 ms.
- At 250,000 a second we were much slower than version 0.1, and we suspected the window.

## Fetching

The old rule ranked peers by their misses, so it had to decide when a request was missed. A short timer wastes a slow link, and a long one lets each liar waste it in turn.

| option | verdict |
|---|---|
| Time requests by the link's measured rate. | More state, and liars still take turns. On paper only. |
| Erasure codes, with a piece from each holder. | One round whatever liars do, but every bundle would be encoded and hashed again in peacetime. On paper only. |
| Vote without holding the bundle (design 2 of [158](158-acknowledge-bundles-and-keep-one-deadline.md)). | The client still waits for the same fetch. |
| **A small window for each peer, which only its own answers free.** | Chosen (L7). |

A liar now ties up its own window and nothing else, and honest holders are asked as fast as they answer, so the argument needs no ranking and no rate.
Blocks and rounds had a rule of their own with the same flaw, and now share this one. `leader-serves,abstain,false-complaints` deposed three honest leaders of 19, and
`halves` at 300 Mbit/s one. Neither deposes any now.

That argument was not enough. Two more attacks ([171](171-attack-fetching-and-the-window.md), [181](181-attack-the-windows-of-open-requests.md)) each halted the committee through it, since it assumed that a member knows an honest holder,
and that what it asks for exists. So we wrote a second argument that assumes neither: committed items have windows of their own, and an item asks no peer twice until it has asked all.
The old rule had that last property, and a unit test of it. We had dropped both.

## Lanes' shares

Any demand that a member works out from what it is sent can be forged for that member alone, even if it counts only acknowledged bundles. So shares now follow
what lanes have had *certified*. A lane's own limit and what others allow it became one function, which gives Byzantine lanes a slow start too.

That shifted the timing, and two tests of overload failed. Links that were offered 150% carried 64%. The cause was bunching, as in TCP: a share that is freed
at once is sent at once, and lanes took turns to fill their links. So lanes are paced. Figures are from the simulator, with eight members on 100 Mbit/s.

| | carried at 120%, 150% and 200% |
|---|---|
| no pacing | 68, 64, and a leader deposed |
| a share spread over four, five and six message delays | 87, 81, 76; 89, 84, 85; 89, 88, 90 |
| five, and optimism pauses only for what the leader serves | 73, and leaders deposed twice |
| five, and optimism pauses while any work queues | 93, 93, 94, but 50 ms more under an overload of CPU |
| **five, and optimism pauses while the links queue** | 94, 93, 94 |

The test of a flood at one member has little margin: the light client's median is 262 ms where 300 is allowed, and two other seeds give 292 and 301.

## Why 250,000 a second is slow

31 four-core machines, `continent`, `larkspur host --rate 250000 --seconds 6`, one run each, with the constants set by hand. The machines grew noisier
during the sitting, so only runs of one group compare. Figures are in ms ([reports](170)).

| group | build | p50/p99 | p50 in the last second |
|---|---|---|---|
| a | version 0.1 (`9d58cb7`) | 193/512 | 192 |
| a | ours | 268/569 | 249 |
| a | a queue of 100 ms for 30 | 268/620 | 240 |
| a | no window at all | 277/480 | 251 |
| b | 16 MiB of optimism, never paused; two regions judged | 249/616 | 247 |
| c | version 0.1 | 199/498 | 192 |
| c | 1 MiB of optimism for all lanes | 298/858 | 261 |
| c | 1 MiB for any f lanes | 295/772 | 268 |
| c | 4 MiB for any f lanes | 314/858 | 244 |
| d | version 0.1 | 216/520 | 192 |
| d | data in memory; four threads for links; terms of 1 s; no stretching | 289/710; 301/701; 266/666; 297/872 | 255; 268; 247; 266 |
| d | no pacing | 309/780 | 274 |
| e | version 0.1 | 231/652 | 195 |
| e | **a bundle counts by its honest holders** | 292/676 | 268 |

**It is not the window, and not the disk.** Two causes remain.

- Most bundles wait for acknowledgements, as 1 MiB is 10 ms of traffic. The wait for a block is 91 to 104 ms, and 73 with no limit. A limit for any f lanes is as safe and gained nothing
  ("protocol: pace each lane, and bound optimism for any f lanes instead of for all"). Counting a bundle by its honest holders gave the 91.
- The replica's task is busy 64% of the time, against 42% in version 0.1, and handles 13,000 messages a second against 7,500. Votes queue behind the derivation of batches, so each
  of three rounds takes 10 to 20 ms longer. At 400,000 a second that task is the limit, with a quarter of the CPU idle. Neither 14 blocks in flight nor a longer queue gained more than 3%.

With a queue of 100 ms at 400,000 a second, the window grew to 740,000 transactions and five honest leaders lost their views. What waits for a block shows as no queue.
So the window now stops at what may be uncertified.

## What we guessed wrong

- We blamed the window, and then the new fetching for the idle links. Each took one run to rule out.
- The old pause in optimism added 32 ms for each bundle served to each voter, up to 10 s. So the first late bundles of a cold start turned optimism off for a whole term.
  We removed that, and found that it had also been what protected slow links.
