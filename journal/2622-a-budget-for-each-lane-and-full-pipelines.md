# 2622. A budget for each lane, and leaders with full pipelines

[Independent attacks](2741-attacks-on-handovers-budgets-and-standing-aside.md) showed two holes that we had suspected. Both tests are in `testing/sim/tests/byzantine_lanes.rs`, and now pass.

## A full pipeline hid a slow leader

A leader near its limit of blocks was excused (T10), as it may be waiting for votes. So a slow one kept its pipeline full of empty blocks.
But to keep it full it must keep proposing, and an honest leader's next block would have the bundle. So it is now late once three blocks that had room have left the bundle out. An honest one that waits for certificates proposes at most two empty blocks in a deadline.

Counting only large blocks toward a full pipeline was the other option. Copies fill blocks for nothing, so small bundles would have stayed unprotected. A leader can still do that to bundles that exceed their lane's share.

## Copies used up the shared budget

Attackers made a busy honest lane look scarce (L12), and spent the one budget on their own copies.

| option | result |
|---|---|
| Do not charge first turns. | By our arithmetic the lane still gets only about a turn in each commit, as it shares the rest with f others. Not built. |
| Let a member's own bundles be due by turns. | A Byzantine leader could then throttle every lane, and not just f. Not built. |
| Each lane has a turn, plus what it added to the log in 200 ms. | The hole closed. But a stockpile raised the budget for the next one, and `a_stockpile_deposes_no_honest_leader` failed. |
| A turn or that, whichever is more | The same |
| Two fifths of what it added in 500 ms | The stockpile deposed nobody, but the test of copies failed: the budget grew too slowly. |
| **The 200 ms, without bundles that were fetched or waited long for a quorum** | Both pass. |

It also deletes the turns that lanes took at the shared budget. A leader that was not sent a scarce bundle knows that honest members lack it, and gives that lane only a turn.

That ended the known issue of a stockpile after a high load, as far as we can show it. Attackers can evade both refinements, by filling their lanes honestly and then putting the next leaders among the holders, so we wrote that attacker too.
With `measure --members 16 --from-view 8 --mbit 1000 --attack pumped-at-leaders,abstain` and seeds 0 to 2, it gave 226/469 to 230/478 ms, gaps of up to 283 ms, and deposed nobody. The shared budget gave 234/539 and deposed one against the simpler attacker.
That margin is not wide. To a leader that holds them, such bundles look exactly like an honest lane's whose acknowledgements are withheld, so it stays listed as suspected.
