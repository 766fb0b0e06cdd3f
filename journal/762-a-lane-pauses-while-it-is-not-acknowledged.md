# 762. A lane pauses while it is not acknowledged

## The problem

Two simulated scenarios cut members off, on links of 100 Mbit/s that the load fills to a third. Both recovered so near to the liveness bound that unrelated changes of timing made one or the other miss it:
deriving on another thread, [a first form of earlier retries](690-earlier-retries-cure-restarts-and-hurt-slow-links.md), and [cheap blocks](740-make-a-block-cheap-and-then-frequent.md) at either interval.

In a trace of the one with ten members, a member's uplink was full of the batches that it served. Its window read no queue, as a quorum had none, so its lane grew to 3.7 MB. A light client's transaction then waited behind all of that.

## The rule

A lane takes only light clients' overdrafts while one of its bundles has lacked a quorum's acknowledgements for 250 ms, or for three round trips (L6). The rest waits in admission, where light clients go first.
Honest members are a quorum, so f others cannot pause a lane by withholding theirs.

| seeds that miss the bound | without the rule | with it |
|---|---|---|
| Four members, seed 5000000249 | 1 of 21 | 0 of 21 |
| Ten members with twins, seed 5000000290 | 0 of 5; the other 16 were not played to the end | 0 of 21 |

Before [the present retries](780-quick-refusals-filled-slow-links-with-copies.md) and this rule, about a quarter of the second row missed. That was a known issue, and its 21 seeds are now one ordinary test.

## What this does not show

One seed in 21 is weak evidence, and the rule may only have moved that run. Its trace has a second cause, which the rule does not touch: for its last three seconds, batches filled the whole downlink of the member that was behind,
some of them from the ledger. We did not count how many were copies, or how much margin is left. The rule has not been timed on real processes, and has no test but those runs. A leader that stalls can pause a busy lane, whose clients may then get `overloaded`.
