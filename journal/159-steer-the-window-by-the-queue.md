# Steer the window by the queue

## The problem

The window of [117](117-one-window-for-all-lanes.md) had three constants fitted to one machine and one topology: 52,000 transactions, 220 ms and 62,000 a second.
On 31 machines it capped the committee at 240,000 a second with most of its CPU idle. It called the committee congested when the delay passed 220 ms, which on
`world` it always does.

## Options

- **Compare the delay with the least that was ever seen**, as Vegas does. The delay without load changes with every leader and with who is down, and a
  Byzantine leader can raise it at will. It would then read as a queue, and close the window.
- **Probe for the rate**, as BBR does. Each probe queues on purpose, and a light client pays for it.
- **Time the queue itself.** Members know how long work waits for their CPU and disk, and a lane's own member sees how late each acknowledgement is. The queue
  at a quorum cannot be inflated by f members, and does not depend on the leader.

We built the third, and the other two only on paper. By Little's law the uncertified load, less the rate times the queue, is what the committee holds without a
queue. The window is that and 30 ms more. [Two lanes](2600-two-lanes-in-place-of-the-window.md) later replaced it.

## What failed on the way

| attempt | what happened | now |
|---|---|---|
| Reopen as soon as the queue is short | A limit cycle: the queue is short *because* the window is narrow. | It reopens after 2 s without a queue. |
| Use the mean queue | With ten down, a quorum needs every survivor, and one machine's jitter read as overload. 383/1,529 ms at 40,000 a second, against 271/405 before. | Only the least recent reading counts, as in CoDel: 239/340. |
| Take the window to be the load that a member sees | Part of a full window is always on its way, so it never looked full, and stayed at 49,000 transactions. 208,000 of 250,000 a second were confirmed. | It is scaled by how much of it shows. All 250,000 are confirmed. |
| Open it to eight blocks | A backlog filled every block that a leader may have in flight. | Seven. |

The second and third showed only on 31 machines.

## What it still misses

The cap is higher, but version 0.1, which has no window, does better. These are single runs of 7 s on 31 machines, in turn ([reports](159)). One of the four load machines
failed, so they judge the other three regions: 199,000 of 250,000 a second, and 320,000 of 400,000.

| build | `--rate 250000`: p50/p99, and in the last second | `--rate 400000`: confirmed a second, of 320,000 |
|---|---|---|
| `9d58cb7`, version 0.1 | 224/666, 208/283 | 319,000 |
| `c6fbd26` | 402/1,579, 322/469 | 224,000 |
| the same, with 4 MiB of optimistic bundles for 1 | 310/1,216, 230/350 | 313,000 |

An earlier run of `c6fbd26` at 250,000, before we replaced the six machines with the least CPU, gave 673/2,053. We see two causes, and have isolated only the first.

- **Optimism runs out.** At 250,000 a second, 1 MiB is about 10 ms of traffic, so nearly every bundle waits for a quorum's acknowledgements. With 4 MiB the wait for a
  block fell from 123 to 84 ms. We kept 1 MiB, as a leader may have to serve it to twenty voters within its deadline. 4 MiB would take 670 ms at 1 Gbit/s.
  The way out is probably to spread that serving over other members.
- **The window narrows before the CPU is full.** A quorum's queue was 20 to 35 ms with a quarter of the CPU idle, and the window stayed near what the rate needed. So the
  backlog from a cold start drained slowly. We have not tried a longer queue than 30 ms.

We also guessed that 8 blocks in flight were a cap, and tried 16: `c6fbd26` has that. It confirmed no more, and `b99c5e8` has 8 again.
