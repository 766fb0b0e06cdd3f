# 2862. Keep a narrow uplink just below its limit

## The problem

With 12 copies, a member sends each of its own transactions 11 to 17 times. At 600,000 a second an equal share is 1.05 Gbit/s, and the worst machines have 1.1.
The Rust SDK counted a slow member as farther by a quarter of its excess wait ([2762](2762-a-heavy-client-leaves-slow-members.md)). That is proportional control, so a member with a narrow uplink needs a standing queue to keep its load down.

## The options

In the router's model, one client sends 70,000 a second, and two near members carry only 1,500 a second each, which is a quarter of an equal share. The figures are for each second, from the fourth to the 24th.

    cargo test -p larkspur-client --lib narrow_uplinks

| | sent to such a member | p99, ms |
|---|---|---|
| Before | 0 to 1,540, swinging every 5 s | 258 to 432 |
| A weight on what the member holds, which grows with its excess | 770 to 1,540 | 258 to 291 |
| **The old penalty, and a weight that grows by a fifth** | 980 to 1,540 | 257 to 291 |

The second was not kept. In a cold start members' waits differ by several times, and it would have taken most of the load off a third of them for 20 s.
At first it halved the weight once a member had kept up for 10 s. The load then came back at once, and the p99 reached 489.

**Members do not report their queues to clients.** A verified confirmation's wait already includes the uplink's queue, and cannot be understated.

This was not timed on separate machines, nor with several clients.
