# 2840. Vote on claims, and keep checks off the path of the vote

With fewer copies, a member must vote for payloads that it has not seen. [The rules](../docs/spec/copies.md) are V10 to V12, K5 and K6.
Figures are p50/p99 in ms for 31 members with 12 copies, from [single runs of the simulator](2840/runs.txt), unless they say otherwise.

## Withhold the vote, and not its signing

The design had a member write a block, wait for claims, and then sign its vote. That takes a second sync, and a new rule against writing two blocks of one rank.
We sign the vote with the first write, and only hold the message back. V1 then bounds what is written, deriving starts as early as before, and the argument for agreement needs no change.
The storage claim is a message of its own, so that the write buffer releases it as it does a vote.

**The wait costs one far message delay: 42 ms.** At 300,000 a second with ten down, the default had 168/225 and 12 copies 248/302. The other half of that difference was in the leader's selection, whose limits were too tight for manifests.
We found no cheap way to remove the wait. Claims for bundles, made on arrival, would hide it, but outlive lost disks. Letting f members vote without waiting is safe, but would save only about 8 ms, by reasoning.

## How long may verdicts take?

| a vote needs | 400,000, slow checks | ten down, three weak | ten attackers never claim a check |
|---|---|---|---|
| The verdicts of its own block, as designed | 213/271 | 244/375 | not run |
| Those of the block two below | 196/250 | 230/344 | 3,095/5,462, three quarters refused, 14 leaders deposed |
| The same, with volunteers | | | 1,476/2,822, 10 deposed |
| **At most one full block unchecked below those two, with volunteers** | | | **253/336**, none deposed |

A verdict is needed neither for agreement nor for durability. It only limits how much must be fetched from few holders after a commit. So the members need not pass verdicts on either, and that mechanism went.
"Two blocks" was a wrong guess: one lane that needs a fallback check then lets the chain move only two blocks for each commit. Counting load does not have that fault.

With forged lanes that have two honest holders, the longest wait for a final certificate was 953 ms, once, at 50,000 a second. At 300,000, under the rule of two blocks, one or two leaders were deposed.

## Stepping in

The wait for missing copies starts when a quorum has claimed the block, so a general delay calls nobody. That seems to be enough to keep it from feeding on itself.
When ten members froze at 600,000 a second on links of 1.7 Gbit/s, members fetched at most 0.04 copies a transaction, and the longest gap was under 500 ms. On 31 machines it hardly ran at all, since holders are spread over the regions.

A Byzantine lane can name holders that never claim, and so delay every block. Distrusting such holders fails, as they can claim to some members and not to others. So those who step in volunteer to hold the lane (K6), which needs no blame.
Volunteering for checks too gave 184 in place of 253 under that attack. We left it out, as it would keep needless checks going after any slow second.
With 16 members under that attack, and the rule on unchecked load, volunteers alone take 364/420 to 246/296.
At first a leader could make members volunteer with blocks that it showed to few of them, so only blocks that a quorum has written count now.

## Checks under overload

On machines without IFMA, an overload of 600,000 a second confirmed 410,000 at first, and then under 300,000. We found two faults, and a rule that no longer fitted:

| change | 600,000 offered, above the limit | 400,000, near it | 600,000 with faster checks |
|---|---|---|---|
| Before | 395,000 a second | 305/381 | |
| A verdict is overdue only from its commit. A commit now takes so long that any late verdict had stopped all other checks. | 431,000 | 295/377 | |
| And a member that steps in no longer reports the block's age as its queue, for which it had lost its lanes. | 418,000; another seed 442,000 | 306/395; another seed 307/387 | 305/389 |
| And holders cover for slower ones before them. | | 281/349; 283/363 | |
| **And nobody is relieved** | the other seed 416,000 | the other seed **252/344** | **224/282** |

The simulator never showed as deep a fall as the machines, so it does not prove that these cure it. With ten down all 12 holders check anyway, and the last two changes gain nothing.
A shorter grace for fallback checks confirmed 5% more in one overloaded run, but tripled the fetches.

## With the final rules

At 600,000 a second on uneven links, through a dead leader and then a dead region, the worst 5 s had 218/425 and 218/413 in two seeds, and the longest gap was 284 ms.
When ten members failed at once, the gap was 191 ms if they died and 447 ms if they froze. The simulator charges for less CPU than machines need, and those were slower.

## Larger parts of a check: not done

On one busy core, in µs a signature of mixed senders: 3.9 in parts of 1,024 and 3.6 in parts of 2,048 with IFMA; 13.7 in parts of 384 and 13.0 in parts of 768 without.
That is 5 to 8% of the checks, or about 2% of a member, and larger parts once made slow machines worse ([2761](2761-why-slow-machines-got-worse.md)).
