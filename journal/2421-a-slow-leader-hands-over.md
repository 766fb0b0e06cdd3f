# A slow leader hands over

**The problem.** The deadline is 400 ms, because it must suffice for any honest leader. A leader that was slow but met it kept its term of 10 s. Worse, a leader that was short of CPU stretched its own blocks fivefold, for everyone.
[Journal 2420](2420-the-simulator-gets-machines-that-stall.md) has the collapse that followed. An adopter met the mild form: one member behind a 200 ms link took the median from 37 to 239 ms whenever it led.

There are two rules, because an honest member can tell that it is sick, and a Byzantine or distant one must be told.

## E8: one late member stretches nothing

Members report their lateness in complaints. Intervals stretch by the lesser of a member's own and what f+1 report, and a leader that is over twice as late as that gives up its term.

| option | verdict |
|---|---|
| Delete `Pace`. | No: a committee that is short of CPU everywhere needs it. |
| Keep it, and let T10 remove a leader that alone stretches. | It needs no message. But a sick member that does not lead would still stretch its acknowledgements to 110 ms, and with f down every bundle waits for those. Not built. |
| Give up the lead at twice `prompt_ms`. | Built first. The handover came after 1,011 ms. A stall counts for at most 20 ms and the mean is over 32 timers, so half of a CPU reads as only about 4 ms. |
| **Give it up at `prompt_ms`,** where it used to begin stretching. | 342 ms. |

Idle members at first reported their lateness too. On a busy machine that is up to four broadcasts a second, which an idle committee must not send. They now report only while bundles come.

## T10: members ask for a handover

A member times its own bundles, which Byzantine members cannot keep from an honest leader. f+1 requests end the term, and a quorum's make the handover due, so a mistake never costs a timeout.

**The clock starts when a quorum has acknowledged the bundle, not when it was sent.** Timing from the sending notices a delay about 15 ms smaller, by our estimate, but works only for small bundles: a large one is slow to arrive, and that is not the leader's fault. At 350,000 a second there are no small ones.
From the quorum, one formula serves for all sizes. A member with a slow link sees the quorum late as well, so it does not blame the leader. And the rule does not depend on optimistic proposals, as an honest leader proposes whatever is available.

| `measure …`, p50/p99 in ms | before | with both rules |
|---|---|---|
| `--down 1 --sick-leader --ms 5000` | 537/1,442, 21% refused | 239/558, none refused; the handover after 342 ms† |
| `--sick-leader --ms 4000` | 233/375 | 143/216 |
| `--attack late-proposals --from-view 2 --term-ms 3000 --ms 5000` | | It leads for 826 ms: 151/405 |
| The same at 350,000 a second | | It leads for 815 ms: 221/499 |
| No fault, at 40,000; at 250,000; at 350,000 with ten down | 140/181; 171/227; 204/268 | 140/180; 171/226; 203/270, and no early handover |

† With [each lane's advance](2422-each-lane-has-its-own-advance.md) too. The sick member is still needed for every quorum, which is why the median stays at 239.
At `a1cf3728`, with the mended window and `--scale 1 --ms 3000`, that case gives 225/303.
The second row had E8's first threshold. In the third and fourth only T10 acts. E8 was not timed without T10.

On processes, seven members shared five cores, with two down, 5,000 a second, and a leader that was let run a quarter of the time. `4e01fe61` gave 212/330, 216/336 and 225/363, and this gave 157/237, 177/265 and 158/231, alternately. E8 alone made those handovers.
The new binary had other changes too. The command was `bench --members 7 --topology continent --down 2 --rate 5000 --seconds 7`, with the fault `1000,slow_cpu,leader,25`. [The reports](2421) are kept.
Four healthy members at 30,000 a second changed no leader. Thirteen on those five cores, all short of CPU, changed it twice in 8 s, by E8.

## What we had missed

- **Clients may use fewer than f+1 members,** as the adopter's did. Then f+1 never ask. Judging by other members' bundles is unsound, as a Byzantine lane can show its bundle to the judges and not to the leader. So a member with an empty lane sends an empty bundle, at most once a second, and only while another member asks.
- **Early handovers shorten rotations, and the backoff halves with each good rotation.** With a distant member that attackers made indispensable, `a_leader_keeps_the_backoff_that_the_other_members_need` lost 18 honest views where it allows 15. A member that has a backoff now finds no leader slow, and the test passes. We did not trace it further.

## What it does not do

A Byzantine leader can add about 50 ms unnoticed, by our reckoning. It can also escape the rule by keeping its pipeline full, or by proposing on time what voters must fetch. Those have only the deadline.
We considered counting a full pipeline only if its blocks are large, and did not build it: the second way out would remain.

Frozen leaders in a row still cost 45 ms each, so ten give a p99 of 777. Letting the next working member stand in within the same view would end that, and is not built. Whoever builds it must let a member stand in only once for each run of dead leaders.
Otherwise a mute member after nine dead ones stands in for each of their views, and costs ten deadlines where it now costs one. A slow one would likewise hand over to itself.
