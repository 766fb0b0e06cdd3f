# 2620. Ordering bulk bundles while they are checked

**This was built for [the two lanes](2600-two-lanes-in-place-of-the-window.md), which were not kept.** It is in the history as "mempool: propose from two lanes, with one advance for each member",
"mempool: order bulk bundles while they are checked, on their receipts" and "mempool: keep every bundle for which a receipt is given". The proof of the liveness bound for two lanes is in "docs: specify selection, receipts and deputies, and prove the bound again".

## The problem

A bulk bundle was acknowledged only after its signatures were checked, and a leader went by acknowledgements. So checks came before ordering, where the window hides them behind the proposal and the QC.
On 31 slow machines that cost over 100 ms. A leader that simply proposes on arrival can be struck: a lane behaves, and then gives its bundles to the leader alone.

## The options

Each cell is p50/p99 in ms, from one run of `larkspur-sim measure --scale 50 --signature-us 3 --mbit 2000 --ms 2500`. The window's 166/221 is from [2422](2422-each-lane-has-its-own-advance.md).

| the leader proposes a bulk bundle | 250,000 a second | 350,000, ten down |
|---|---|---|
| The window, for comparison | 166/221 | 182/238 |
| Once it is available | 208/249 | 264/325 |
| Once 14 of 31 have acknowledged it | 194/231 | 232/287 |
| On arrival, within three quarters of its member's advance (L8) | 171/224 | 220/279 |
| The same, with twice the advance | | 192/245 |
| With ten times, which attackers could use | 152/203 | 170/237 |
| With the advance divided by f less the members that are down | 161/212† | 172/251 |
| **On receipts** | **151/197**‡ | **176/235** |

† And no quarter kept back for the light lane. ‡ With the row above too, which does nothing while all are up.

A *receipt* told only the leader that a bundle had come. The leader weighed its advance by receipts, as it does by acknowledgements under the window. A lane could have unchecked in the chain what it had lately added to the log in 200 ms, and fell back to a small advance while it had a queue.
With ten down, three sick members and five weak ones, 250,000 a second took 274/380, against the window's 353/732. Dividing by f less those down then gained only 2 to 5 ms more, so we dropped it.

## What went wrong

- **The first receipts were exploitable.** A member gave one on arrival, and could then drop the bundle for a rival at its cursor. Attackers got a quorum's receipts for bundles that only the leader held, and deposed six leaders in 3 s. A receipt must promise to keep the bundle.
- **The simulator said that the price was gone, and the machines disagreed.** Messages are nearly free in it. On machines without IFMA the two lanes took 6% more CPU, and there CPU is latency.
- **The design had slow leaders judged by light bundles only.** A leader could then delay all bulk for its term. Judging both needed a round trip more for bulk, as liars could show its owner a quorum early.
- **Without the window, nothing limits a stockpile.** After filling their lanes, attackers that had the next leaders among the holders deposed three or four. Half the budget did not cure it, and a wider window for fetching only reduced it to two.
- **Acknowledgements did not feel a bottleneck in voting.** Offered 600,000 with ten down, lanes filled to their limits with bundles that were acknowledged and not ordered, and two honest leaders missed the deadline.

## What is worth reusing

**The advance limits the window too.** With no effective limit, bulk lanes were 12 to 14 ms faster than the window. Under the window an acknowledgement waits for a batch of signatures and for a broadcast. Sending the leader its copy sooner might gain that much. We did not try it.

Campaigns reached bulk lanes by giving two seeds in five a light lane of 1 to 8 transactions ("sim: play two seeds in five of every campaign in bulk lanes"). About 3,500 seeds of all twelve campaigns passed, two in five of them that way, on two commits.

The simulator's links still send a batch and a bundle in one queue, where real ones let the bundle pass. "sim: let urgent payloads overtake bulk ones, as links do" mends that. It changes every run on limited links, so the seeds of those known issues must be found again when it is taken.
