# 183: Measure faults, overload and attacks

## The question

Whether the liveness design of [158](158-acknowledge-bundles-and-keep-one-deadline.md) and [170](170-a-window-for-each-source-and-paced-lanes.md) meets its targets on real machines, and whether early certificates pay.
All runs had 31 four-core machines on `continent`, with `larkspur host --round-seconds 2`. Builds ran in turn. Some machines lost up to 55% of their CPU to neighbours, so only figures of one row or
group compare. Pairs are p50/p99 in ms, and [the reports](183) are named by commit. No run broke a promise other than P3. A few runs began too late and were skipped, or ended before their check, and have no report.

`933e656` has no early certificates. `8f54ede` has them, and the second argument for fetching. `a5eac5d` has three small fixes more, and `a2ebfcd` posts over four connections again.

## Without faults, and with ten down

40,000 a second for 12 or 15 s. Ten down is `--down 10 --down-region 1`.

| | `99910d6` | ours |
|---|---|---|
| all up, `933e656` | 181/242, 166/219, 164/234 | 171/237, 175/228, 167/236 |
| ten down, `933e656` | 264/374, 234/300, 262/426 | 238/341, 269/466, 257/363 |
| all up, `8f54ede` | 168/230, 172/220, 170/224 | 145/206, 153/217, 160/244 |
| ten down, `8f54ede` | 242/345, 242/385, 241/338 | 186/315, 201/383, 223/347 |
| all up, `a5eac5d` | 163/201, 162/209, 164/205 | 142/193, 140/196, 151/214 |
| ten down, `a5eac5d` | 214/299, 233/311, 230/322 | 189/417, 197/285, 194/284 |

Without early certificates the two are level within the noise, for 4% more CPU. With them we gain 13 to 22 ms with all up and 25 to 36 with ten down, for 19% more CPU with all up.
Against their own parent, in single pairs, early certificates gained 22, 26 and 49 ms with ten down. Five spare checkers instead of two gained 7 to 10 ms more with all up.

## Ten fail in mid-run, the leader among them

Every 5 s window was within P3. Each entry is the p99 of the worst window, and the longest gap.

| `--faults` | `933e656` | `8f54ede` |
|---|---|---|
| ten killed | 395, 153; 377, 138 | 465, 240; 418, 224; 334, 100 |
| ten frozen | 758, 538; 676, 450 | 655, 415; 598, 377 |
| ten cut off | 758, 302 | 750, 333; 627, 227; 725, 270 |

The leader lost power with a burst of 450,000 in flight (`tools/overload burst`, `8f54ede`, one run). All were confirmed once, and the other clients' p99 was 664 ms in the worst window.

## High loads

| | `9d58cb7` | `933e656` | `8f54ede` | `a2ebfcd` |
|---|---|---|---|---|
| a cold jump to 250,000 a second, for 8 s | 233/682, 213/742, 221/903 | 292/670, 318/821, 348/1,058 | 361/970 | 318/814, 347/1,056, 285/725 |
| 400,000 offered: thousands confirmed a second, from 6 to 12 s | 361, 389, 375, 377 | 333, 347, 299 | 303 | |

Nothing was refused at 250,000. No build is within P3 in the first second: version 0.1 has a median of about 390 ms there, and ours 370 to 490. Journal 170 has the two causes of the rest, and the designs tried.
Deriving batches on other threads (`45fcb92`, not merged) cut the median at 250,000 from 418 to 361 ms in one pair, but took 10% more CPU, which then ran out.

## Four times capacity

`tools/overload sustained --rate 1100000 --seconds 10` at `8f54ede`, one run each. The light client sends 1,000 a second, and the middle one 4,000. Neither had anything refused, and no outcome was unknown.

| | light client, worst window | middle client | thousands confirmed a second, late in the overload | refusals' p99 | MiB |
|---|---|---|---|---|---|
| plain | 428/717 | 430/733 | 295 | 647 | 632 |
| `--repeats 5` | 440/795 | 440/893 | 205 | 807 | 563 |
| ten down | 320/1,499 | 373/1,581 | 45 | 1,016 | 354 |

The light client misses P3 because a full committee takes about 400 ms from bundle to certificate, and the window sees only part of that as a queue. A queue of 30 ms and one of 100 gave the same at 250,000 (journal 170).
With ten down every quorum needs the slowest machine, which lost 55% of its CPU, and the window followed it while the median machine was 60% idle. We have not measured capacity with ten down, so we do not know how much of that
is the window's fault. The heavy clients' first second was kept as a burst, and waited up to 16 s.

## Attacks

[Journal 3101](3101-attacks-on-31-machines-before-0-1-0.md) has the table. This is the other run of each, for 90 s. The first run of `flood-bundles` judged three regions.

| attack | `933e656` | `8f54ede` |
|---|---|---|
| `flood-bundles` | 265/774 | 233/946 |
| `flood-lane` | 309/480 | 331/519 |
| `forged-transactions` | 172/366 | 154/319 |
| `private-bundles,decoy-votes,instant-handover,false-complaints` | 246/671 | 240/697 |
| `halves,abstain,false-complaints` | 305/787 | 284/776 |
| `hidden-qc` | 198/672 | 164/450 |
| `inflate-deadline` | 163/478 | 148/911 |
| `slow-leader,withhold-bundles,withhold-votes,false-complaints,flood-lane` | 446/1,478 | 358/1,305 |
| `mute-leader` | 167/837 | 150/784 |
| `outrun-and-censor` | 166/319 | 148/292 |
| `slow-leader` | 181/311 | 168/303 |
| `stockpile,abstain,instant-handover` | 236/604 | 233/855 |
| `trickle-certificates` | 166/473 | 155/411 |
| `withhold-bundles` | 199/293 | 196/287 |

## Leaders by place

On `world`, `2bae108`, which has no early certificates, gave 315/455. With early certificates, five spare checkers and derivation on other threads (`f9936cb`) it was 271/405: about 250 under some leaders and 280 under others.
So a member that its operator marks as `remote` hands over after a tenth of a term. We rejected measuring that at run time, on paper: by answering slowly, Byzantine members could make most honest ones look
remote, and so lead most of the time. **The gain of `remote` is not measured.** Our one valid run with it had two spare checkers, and waited 66 ms for their verdicts (295/506).

## What we guessed wrong

- We let a queue at a quorum pause optimism. With ten down that is the slowest survivor's, so it now takes a queue on f+1 links.
- Sixteen connections for posts were faster in a model, and made settlement fall behind here ([180](180-read-the-log-over-several-connections.md)).
