# 435. Probes on a very narrow link timed out together for good

**Tried and failed.** The fix below stalled settlement on a slow disk, and was undone with its tests ([480](480-shrinking-posts-is-undone.md)). The rest of this entry describes it as it was.

**How it showed.** An independent tester found it ([331](331-a-pause-no-longer-than-the-slow-spell.md)), and it was a known issue. It was worse than we had written: with 31 members on 5 or 15 Mbit/s, nothing was posted in four minutes.

**Cause.** A probe of 4 MiB counts only once all of it has arrived. It fails after about 10 s, as its connection's ping waits behind it. What the kernel has taken is still sent, so the link stays full, and the next probes fail too.

**Fix.** If a post has timed out and the ledger has stood still for 30 s, the member divides the size of its posts by n. Each quick answer doubles it again (G15).

Batches posted after 60 s and 240 s, with 31 members on a busy machine. 5 Mbit/s carries 8 a second. The last column is the time to clear a backlog on 100 Mbit/s.

| rule | 5 Mbit/s | the same, rounds of 4 s | 15 Mbit/s | 100 Mbit/s |
|---|---|---|---|---|
| a fixed size | 0, 0 | 0, 0 | 0, 0 | about 35 s |
| **shrink after 30 s of standing still** | 3 to 4, 117 to 196 | 0, 144 | 23, 402 | 32, 36 and 38 s |
| shrink after any timeout | 7, 434 | 3, 357 | 50, 1,231 | 32 and 46 s |
| that, and start small | 121, 803 | not run | not run | 68 s, and over 120 s |

**Not chosen.** The last two rules do better on a link that could never carry this load, and worse on one that can. We think that small probes overtake the posts of whoever has the turn, and so start rival turns.

**Tests.** `probes_that_time_out_together_shrink_until_they_arrive`, and those of `size.rs`.

**Cost.** Whoever fills the link for 30 s makes members' next posts small, for up to eight round trips of a turn.

**What is left.** The first wave is still lost, and the link takes up to three minutes to carry it. So `known_issue_probes_time_out_together_on_a_very_narrow_link` stays. It now looks after 15 s, as at its old 35 s the first small probe may just arrive.
