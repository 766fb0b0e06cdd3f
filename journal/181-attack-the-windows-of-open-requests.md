# Attack the windows of open requests, and early certificates

## The problem

Nobody had attacked the two fixes of [journal 171](171-attack-fetching-and-the-window.md), or [early certificates](172-sign-early-with-the-order-vote.md).
A reader who had written none of that code wrote five attackers. All figures are from single runs of the simulator. In the first four attacks, the attackers withhold their shares,
so one honest member that lacks a bundle stops all certificates. Blocks still commit, so nobody blames the leader.

## What did harm

| attack | how | members | longest wait before | after |
|---|---|---|---|---|
| `buried-votes` | Honest members fetch a block's bundles, and so never acknowledge them. 39 empty blocks push their votes out of the victim's memory. Each false holder's window is then full with one bundle, while the others wait for it, and nobody else is asked. | 7 | **for good** (177 s, to the end of the run) | 1.1 s |
| `clogged-windows` | Guesses at a false block's bundles are second requests, and fill the honest windows. A committed bundle needs a third. | 19 | 10 s, the term | 0.5 s |
| `stale-holders` | The false block names bundles that honest members acknowledged and have since dropped, so those are first requests. | 4 | 10 s, the term | 0.5 s |
| `deep-buried-votes` | The first attack with four full blocks, against its fix. First requests still waited for the false holders, at six bundles a deadline. | 7 | 2.7 s | 1.0 s |

The cause was the same each time: L7 trusted what a member knew of holders, and let what may be made up share a window with what is committed.

1. *Let guesses take no room from other requests.* That ended `clogged-windows`, and did nothing against `stale-holders`.
2. *Ask for nothing else while a commit has lacked something for half a deadline.* That ended both, with waits of 0.9 s.
3. *Give committed items windows of their own, and do not wait for holders that may all be lying.* **Chosen** (L7).

The two attacks on votes still leave the victim behind, which now and then costs the next honest leader its view. Their timing suits delays of up to 20 ms.

## What did no harm

`replay-early-shares` shows members their own early shares again (R2). It ran with eleven other attacks, on 4 and 7 members, with crashes, torn writes, partitions, duplicates and forced
transactions. In 847 runs members abandoned tentative headers 1,283 times, and no promise was broken. In the 663 of them where recoveries were traced to a member, none was an honest one's.
The attacker does send its own replica into recovery, which weakens the attacks that it is mixed with.

Only reading covered a leader's TC (B7), the block that opens a view (E5), and steps 4 to 7 of the proof for early certificates. It found nothing.
