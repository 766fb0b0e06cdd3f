# 2441. Fetch a stockpile first, and owe it in turns

## The problem

Byzantine members give their bundles to just f+1 honest members, and then acknowledge them all at once. The leader owed all of that within a deadline, and filled its pipeline with blocks that voters had to fetch. Honest leaders were deposed.
[Five rules](460-five-rules-against-the-stockpile-failed.md) had failed against it, each alone.

## Three rules together

1. **Fetch before ordering (L7).** A member fetches the available bundles that a leader would take next, and acknowledges them. That is safe, as a quorum had acknowledged each before.
2. **Owe one turn (L12).** Another member's bundle is due only once less than a full bundle's load is uncommitted before it.
3. **One budget (L12).** Beyond a turn of each lane, the leader proposes only 200 ms of the log's rate that a punctual member has not acknowledged.

The first makes the stockpile ordinary traffic, as fast as the links allow. The third keeps it out of the chain until then. The second excuses the leader for that.

`larkspur-sim measure --attack stockpile,abstain`, with [these cases and runs](2441/runs.txt). Each cell is one run: a light client's p50/p99 in ms, and how many honest leaders were deposed.
Other changes came between the second column and the third, checks on arrival and [each lane's advance](../docs/spec/timing.md#lanes) among them, and the attackers lead other views. So compare the first two, and the last two.

| members, links | before | rule 1 | rule 1, later | all three |
|---|---|---|---|---|
| 4, no limit | 155/805, 4 | 150/735, 4 | 155/798, 4 | 156/299, **0** |
| 13, 1 Gbit/s | 208/675, 4 | 216/681, 3 | 218/712, 4 | 206/340, **0** |
| 16, 300 Mbit/s | 595/1,515, 9 | 503/1,217, 8 | 279/874, 7 | 251/623, **3** |
| The same under 20,000 a second, with false complaints | 739/1,342, 7 | 293/618, 6 | 221/274, 0 | 221/286, 0 |
| 16, 1 Gbit/s, under 40,000, with false complaints | 237/412, 0 | 221/328, 0 | | |

Five expected failures became passing tests: the three stockpiles, the largest bursts of signatures, and bundles that half of the members lack when there is no load.
Without an attack the rules cost nothing that we could measure. At 400,000 a second with ten down and three weak members, rules 2 and 3 left 188/284 as it was. With three sick members at 300,000, 164/248 became 164/254.

**We guessed that rule 1 would suffice.** It cannot. A stockpile is larger than a deadline's fetching however early that begins, since the attackers choose when it becomes available.

## Fetching must not feed on itself

[On a full link](126-fetching-can-collapse-full-links.md) a copy only makes more bundles late. A bundle that no block names therefore has twice the grace, and the shorter one starts again when a block names it. So an honest bundle that is late is asked for when it was before, if its block comes within 50 ms.
In four runs without attackers on full or nearly full links, rule 1 changed no figure and nothing more was served.

These were trials of a line or two, and were not committed. The case is the fourth row above.

| trial | result |
|---|---|
| Such bundles get only the room that blocks' second requests leave. | 438/1,260, against 293/618. Up to f+2 copies of each overdue bundle then fill the honest holders' links. First requests for later bundles are the better use of that room, and now go before copies. |
| The same grace as in a block, and none once the lane has had to be fetched | 264/682. Slightly better under attack, but it would copy an honest lane's whole queue after one stall of its connection. |
| A first request passes over holders that have lately been slow. | 311/671. No gain. |

## The price

**Theorem 2 is weaker.** A Byzantine leader may serve up to f honest lanes only one full bundle's load in each deadline, for its term. That is about 1,600 ordinary transactions a second for each lane.
We found no way round that. To its holders, a stockpile looks exactly like an honest lane whose acknowledgements the attackers withhold. If they do not excuse the leader, one of them and the attackers depose it.
No test plays such a leader yet.

A counter that restarts the deadline after each full bundle's load would now and then add a deadline for a light lane too. So a member remembers when each bundle of a lane's last turn was committed, and the bound is unchanged for a lane with less than a turn waiting.

A leader may always propose a lane's first uncommitted turn, whatever is left of the budget, because that is what it may owe. With the budget alone, attackers that keep their own bundles scarce could make it miss the deadline.

## What is left

- At 300 Mbit/s the first turns of f lanes, and the fetching beside them, still take longer than a deadline. That is a known issue.
- A member's own bundles are due in full. A sudden load whose acknowledgements punctual attackers withhold (`ignore-lanes`) waits for the budget to grow. With 13 members, a burst of 40,000 through one of them then took 489/641 in place of 360/472, and 300,000 a second through four took 166/284 in place of 140/169. Nobody was deposed, but a larger burst might do that.
- Attackers can raise the budget by raising the log's rate. `pumped-stockpile,abstain` on 16 members at 1 Gbit/s gave 234/539, and deposed one leader. That is a known issue too. We did not rebuild the primed attacker of 460.
