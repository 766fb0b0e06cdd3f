# Attacks on the two lanes

[The two lanes](2600-two-lanes-in-place-of-the-window.md) changed a rule of safety: f+1 acknowledgements of a bulk bundle were the verdict on its clients' signatures. So someone who had written none of it attacked it.
The design was [not kept](2763-two-lanes-against-the-window-on-31-machines.md), for its speed. This entry is for whoever builds it again. The attackers and their tests are in "sim: attack bulk lanes, their verdicts and their receipts".

**The verdict held.** No forgery got a position, no two members derived different batches, and no stream lost its order. **The rules around it did not:** reading and attacking them gave one way to stop an honest lane, and five to slow the committee.

## The verdict

`forged-bulk` has all f attackers acknowledge and report a forged bundle, repeatedly and before it arrives, and then has a leader order it. It is sent to all, between good bundles, with a good rival at some or all members, behind good successors,
after a good incarnation, with a twin in the light lane, to nobody, or made up in an honest lane.

It ran in 45 calm seeds, and in about 450 with drawn faults: crashes, lost disks, partitions, and other attacks. Light lanes had room for one to six transactions, so that honest members used both kinds.
One seed broke a stream's order, because the attacker had put a valid copy in its own lane, which L2 allows. It passed without the copy. The attack also ran on four and seven processes.

To show that it reaches the rule, we weakened that by hand.

| weakened | calm seeds that failed |
|---|---|
| f acknowledgements suffice | 11 of 12, and the run on processes |
| A bulk bundle is acknowledged on arrival | 7 of 12 |
| A repeated acknowledgement counts twice | 19 of 21 |
| They are cumulative | 6 of 21 |
| Another incarnation's count | 3 of 21 |
| A rival's count | 2 of 21 |
| The owner's is presumed | 0 of 21, as V7 then stops the block ([2442](2442-model-the-verdict-by-acknowledgements.md)) |

For order, a leader held back one kind of lane by 200 ms while the audit recorded four processes, with room for 12 transactions. It found none of 23,413 out of order, also across a kill and a pause. Without the pause of a stream that moves, it found 5 of 7,026.

## What we found

Pairs are a light client's p50/p99 in ms, from one run of `larkspur-sim measure` each.

| attack | cause | effect | then |
|---|---|---|---|
| `made-up-bulk` | The bounded set of good names dropped its lowest, and a member's own checks filled it. One false block had 1,024 names that no log would pass. | That member would never acknowledge the honest lane again. This is from reading: it was fixed before the attacker was written. | Only acknowledgements fill the set. The attack does no harm. |
| `displaced-bundles` | A receipt was given on arrival, also for a bundle that a rival then kept out. | Six honest leaders of 31 deposed, 158/680 | A member keeps what it gives a receipt for. None deposed. |
| `first-bundles` | The first bundle of an incarnation needed no room, and a lane can open one for every block. | 678/732, for as long as it lasted | Such bundles were counted. We did not run it again. Against the window it gives 196/258. |
| `abandoned-bundles` in bulk | Nothing bounded the checks of what was never ordered. | 31 checks for each transaction, where the window has 13 | An account, as in light lanes. Not run again. |
| `pumped-stockpile` in bulk | Probably that each lane's budget followed its own load | 303/889 and three deposed, where the window has 181/421 and none | Mended in part. |
| `hasty-acknowledgements` | Liars let a lane's neighbours skip their checks, so its member saw a quorum two message delays before the leader. | One honest term ended early | T10 allowed a round trip more. Not run again. |

Look first at each exception and each bound that was made for honest members, and ask whether an attacker can use it at will.
A Byzantine member could also fill five queues of twice a lane's limit, where it now fills two: about 90 MB in a committee of 31, by reckoning.

## Not tried

Acknowledgements across a change of committee or from protocol 10, which we only reasoned about. More than 13 members with faults, or more than seven processes. Floods of made-up names in bulk lanes, and members' memory under any of these attacks.
