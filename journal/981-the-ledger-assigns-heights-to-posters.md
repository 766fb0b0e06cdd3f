# 981. The ledger assigns heights to posters

**The problem.** The log grows by 191 MB/s at 500,000 a second. On 31 machines the ledger stored about 100 MB/s, which is what one poster's four connections carry.
Once it lagged, other members took turns at the same heights, and their copies made it slower still.

**Options.**

- *A wider window for one poster.* A prototype took 183 to 211 MB/s where today's took 228, and copies rose from 1.26 to 1.84. One voting member would also send the whole log a second time.
- *Member h mod n posts height h.* The ledger takes batches in order, so with ten members down every third height waits for a takeover, again and again. To take over without copies,
  a member must know what the ledger holds out of order. Not built.
- *The ledger assigns heights to whoever asks* (G15a). It alone knows what has arrived. A member that is down does not ask, and so costs nothing. Chosen.

We kept G14 and G15 for rates below 48 MB/s. They need no token, so a watcher can use them, and cost four calls a second, not 500.

**The writer** now checks and indexes the next posts while a sync is under way. It shows, and answers, only what that sync covered.

**Measured** with the `posting` example: 31 posters 70 ms away, rounds of 2 s, on 32 cores whose disk synced 1.1 to 1.5 GB/s. Before the first run of the first two columns it synced 0.25, on a busy host. The proxy has no TCP window, which flatters one poster.

| MB/s (copies), three runs | one poster (`--anonymous`) | assignments | and the overlapping writer |
|---|---|---|---|
| `--rate 250000 --backlog-seconds 15 --seconds 1` | 79, 167, 150 (1.6 to 1.9) | 196, 328, 304 (1.2 to 1.4) | 271, 338, 391 (1.2 to 1.3) |
| `--rate 500000 --seconds 8` | 76, 95, 93 (2.5 to 3.4) | | 187, 187, 188 (1.2 to 1.3); 0.2 s behind, and 1.3 at most |
| the same with `--dead 10` | | | 119, 121, 108 (1.2 to 1.3) |

The writer's gain is within the noise. The last row misses the rate. It kills ten more members every second, so each lives for two, and a new member learns of assignments only at its next poll, up to 3.8 s later.
We did not separate that from the suspension of members that were killed in mid-post. Nor did we trace the remaining copies, though every run begins and ends under G15.

**A wrong guess.** One open assignment for each member seemed enough. In the unit test, 21 members that took 250 ms to deliver then carried only 70 batches a second, and did not clear the backlog in time. They now have two.

## It collapsed on real machines

At 500,000 a second on 31 machines, the ledger stored about 20 MB/s for 8 s while its network was busy, and fell 12 s behind. The example had hidden that, as its link never fills.
We had no metrics of that run, and found three causes by reading. Sixty posts that share a full link arrive together, seconds later. Meanwhile the measured rate fell, which ended striping,
and under G15 copies kept new batches below the rate that starts it. All members seemed late at once. And a post that had arrived gave up after one round, of 2 s, and was uploaded again.

Now repeats count toward the rate, striping outlasts 5 s at a low one, deliveries under way count toward the median, and a post waits for 20 s. The example shows the collapse if it has too few cores:

| `--rate 750000 --seconds 4`: MB/s (copies) | before | after |
|---|---|---|
| on 2 cores | 107, 153, 164 (1.8 to 2.6) | 189, 171, 209 (1.14 to 1.15) |
| on 32, where both keep up | 275, 272, 269 (1.3 to 1.4) | 271, 270, 271 (1.12) |

The four changes were not timed apart.

**The target of 10 s is still missed.** In one run of 45 s at 500,000 a second on 31 machines, the ledger took about 400,000 a second, and ended 12 s behind. Its eight cores lost a quarter to two fifths of their time to their host,
and it also sent the whole log to the checker. Its writes came in bursts, with seconds of almost none between, which suggests that one late post holds up the window. We did not trace that.
A follower that archived to a directory ended 14 s behind, of which 13 were in following and not in archiving. We have no profile of it.
