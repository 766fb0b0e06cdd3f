# 2640. The verdict by acknowledgements, built and not kept

**Members do not follow these rules.** They were part of the design with two lanes, which lost to the window on 31 machines ([2763](2763-two-lanes-against-the-window-on-31-machines.md)). The code is in the history, from "safety: take f+1 acknowledgements of a bulk bundle as its verdict" on.

## What was built

A member acknowledged a bulk bundle only once it had checked it, or f+1 members had acknowledged its whole name. Those f+1 were then its verdict, as [2442](2442-model-the-verdict-by-acknowledgements.md) had modelled. `safety/src/witnesses.rs` counted them, in about 100 lines.
Verdicts and claims went by lane, and no longer by member. The specification there has the rule (K5) and its proof, which is an induction on the first moment at which an honest member takes a forgery for good.

Three things differed from the plan.

- **Acknowledgements went in any order.** A busy lane needs other checkers for each bundle. In lane order, each change of checkers would wait for the last ones' acknowledgements, a message delay at a time. Nothing needed that order: a leader restores it.
- **A claim covered lanes that a member knew only by acknowledgements**, since no member checked all of a lane's part. The model passed with both changes.
- **Nothing was withdrawn when a link went down.** An acknowledgement's promise of memory ends with a restart, but what it says of signatures stays true.

## What was found wrong

No wrong verdict was found, by nine kinds of attack on 270 seeds. All three faults were of progress, and each came from a bound.

| fault | remedy |
|---|---|
| A member's own findings went into the bounded set of good names, which dropped its lowest. A leader made up 1,024 bundles at the far end of an honest lane, and had them checked. The member then never acknowledged that lane again. An independent reader found this. | Only f+1 acknowledgements enter the set, so only the lane's own member can fill it. |
| A leader's false blocks could take every place for a check. That delays a light lane, whose block rescues it, but stops a bulk one. | One group of bulk bundles may always run. |
| We left out the account of checks that are never ordered ([2440](2440-check-signatures-on-arrival.md)), lest it stop an honest lane, and trusted fair queueing. Four attackers of 13 then caused 30.9 checks for each transaction, and a light client saw 252/352 ms. | The account, with 1,000 signatures a second forgiven: 17.3 checks, and 214/298. Another change came between those runs. |

Five planted bugs each did harm in the simulator, as a forged position or as two headers for one block: a verdict from f acknowledgements, acknowledging before the check, presuming the owner's, one bundle deciding its lane, and counting light acknowledgements.
The presumed owner was planted in V7's count too, as 2442 had shown it harmless otherwise. The bug of one bundle showed on only two seeds of nine, so it needed a better attack.

## Who checked

Each bundle had a shuffled row. The first f+1 *owed* the check. The next ⌊f/3⌋+1 *offered* it at once, if nothing that they owed had to wait, and the rest after one or two graces of 100 ms. A member added a spare whenever a block committed before its verdict.

`larkspur-sim measure --scale 50`, with 31 members. Each row is one run, as p50/p99 in ms. A *weak* member checks four times as slowly.

| flags, beside `--signature-us 3 --ms 3000` | latency | checks of a signature |
|---|---|---|
| `--rate 250` | 141/188 | 14.0 |
| `--rate 350 --down 1` | 166/227 | 13.9 |
| The same, `--weak 3,4,6` | 168/227 | 13.0 |
| `--rate 250 --attack abstain`: ten withhold checks, acknowledgements and votes | 176/234 | 17.1 |
| `--rate 200`, and those ten also flood | 234/321 | |
| `--rate 40`, and ten flood their bulk lanes | 156/204 | |
| `--rate 250 --attack false-checks,in-bulk` | 144/188 | 16.1 |

| each change alone | without | with |
|---|---|---|
| Spares while verdicts are late: 250,000 at 4 µs, ten down, six weak | 238/296 | 182/250 |
| The same with all up | 175/221 | 149/200 |
| Stepping in by the bundle's row, not the lane's: ten down, three sick, five weak | 365/637 | 347/544 |
| f+1 owe the check, not f+2: seven members under overload, confirmed a second | under 100,000 | 115,646 |
| Owing an offered check after 50 ms, not 250: 500,000, ten down, three weak. **Not kept.** | 276/378 | 339/434 |

## Wrong guesses

- **We guessed that shuffled rows would spread the harm of a slow member.** They concentrate it. A block needs all of its 45 or so bundles, so nearly every block has the worst possible row, and it takes as many spares as there are slow members.
- **We took a large group for a sign of a busy member.** Without IFMA every group was large, so on real machines nobody offered a check, and lanes waited 250 ms for slow members. The simulator's one fast core hid that.
- **We expected to check less than the window does.** On machines it was 5% more at 250,000 a second, and the same at 310,000.

## What is worth using again

The rule held, and a network with fewer copies would need something like it. That spare checks should be offered and not owed carried over to the window ([2642](2642-fewer-checks-under-a-high-load.md)).
Spares for late verdicts also helped light lanes against ten members that withhold their checks, at 50,000 a second: 175/240 in place of 215/296. That is not built.
