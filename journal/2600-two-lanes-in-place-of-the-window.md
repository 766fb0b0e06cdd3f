# 2600. Two lanes in place of the window: built, and not kept

**The problem.** The congestion window starts cold, and slow survivors hold it shut ([2396](2396-where-the-time-goes-after-the-first-changes.md)). One queue for all clients cannot be both long for a peak and short for a light client.

**The result.** We built a light and a bulk lane for each member, with one local rule in place of the window. On 31 machines it took a burst whole and carried more under overload.
But it lost all four pairs of runs on the rate that holds through failures, so **the window stays**, and the bulk lane's dormant parts are deleted. Journal 2763 has those runs.
The code is in the history, from "mempool: give each member a bulk lane beside its light one" to "flow control: keep a backlog in admission while the chain is behind, and count first bundles". Its `docs/flow-control.md` has the rules.

## What was built

- Every connection starts in the light lane, which has room for 1,024 transactions. When that overflows, the heaviest connections pause until their part is committed, and go on in the bulk lane.
- A bulk bundle is acknowledged only once its signatures are known to be good. A lane may have unacknowledged what was acknowledged in six round trips, and two bundles more.
- Admission refuses what has waited for a second while the bulk lane was moving.

## In the simulator

`larkspur-sim measure` with 31 members, one run each, as p50/p99 in ms. High loads have `--signature-us 3 --mbit 2000`, and begin cold. The window's runs are of `acd3b565`, where `--scale 10` flatters it, and its first two high loads had 10,000 of their rate from a light client.

| | window | two lanes |
|---|---|---|
| 40,000 through eight members | 135/175 | 137/179, and 7% of it bulk |
| 250,000 for 3 s; its first second | 155/203 | 143/269; 148/292 |
| 400,000 for 3 s; its first second | 164/208 | 153/281; 161/304 |
| A burst of 300,000: the last, and a light client's p99 | 724 with 2.7% refused; 402 | 667 with none refused; 193 |
| Ten down and 600,000 offered: a light client, whose usual median is 153 | | 183/256, with 319,000 a second confirmed |

## Each rule that we had to add

The design had one rule. Each row below is a further one that a run called for, and together they came to about as much as the window.

| what showed | the rule | its effect |
|---|---|---|
| On machines an acknowledgement took 200 to 350 ms. With credit for four round trips, cold lanes stayed at their first two bundles for half a second. | Six round trips, and a first credit of 5,700 | The next runs held 250,000, but they had other changes too. A burst that the machines cannot carry is then confirmed after up to 2.8 s, and not refused. |
| Overload lengthened the round trip, and so the credit. | The round trip without load | Not measured alone |
| Deriving as the bottleneck: a light client had 1,295 ms. | Acknowledge at 9/10 of a slow thread's best rate | 638 |
| | Half of that rate while jobs queue | 520, together with the leader's ordering of unchecked bulk |
| | A leader that holds acknowledgements back orders no unchecked bulk. | Under 250 |
| Votes as the bottleneck, on machines: lanes filled to their limit, the median was 2.6 s, and honest leaders were deposed. | Take nothing while the log grows without an own bundle that has been available for 270 ms. | Never run on machines |
| The pause of a connection that moves: the longest wait in a cold jump was 339 ms, where a test allows 300. | End it at the commit (307, again with that ordering), and seal a crowded light lane at once (281). | With a room of 1,280 it was 303 again. It is two confirmations long, and passes only by the phase of blocks. |
| A failed view made every light connection move. | The room grows while the log stands still. | Not measured alone |
| Attackers sent each light bundle in a new incarnation, which needed no room: 678 ms for light clients. | Only an empty or stuck first bundle skips the room. | The attack was not played again. |

**Wrong guesses.** We expected acknowledgements to feel every bottleneck. They feel only what comes before them, which is links and checks, and each later stage needed a rule of its own. The window sees all stages at once, because it waits for certificates.
We also took the pause of a move for small. It lasts one confirmation, and on cold connections that was 500 ms, exactly when a peak begins.

**Ways round the pause that we did not build.** Sending the light part again at the head of the bulk lane keeps the order, except that a transaction which a full segment excluded could then follow its successor.
A bulk bundle could name the light cursor that it follows, but that is a new rule of validity, which reopened lanes and new epochs would have to keep.

## Worth reusing

Refusing by the time waited, and not by a queue's length, is what kept the burst whole ([2601](2601-refuse-by-the-time-waited.md)). A generous start cost light clients nothing only because they had a lane of their own.
