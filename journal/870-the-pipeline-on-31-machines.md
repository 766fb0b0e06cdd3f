# 870. The pipeline on 31 machines

## The questions

One machine of 32 cores is full with 31 members at 40,000 a second, so [740](740-make-a-block-cheap-and-then-frequent.md) could not tell a gain from a queue for its cores. It cannot carry 500,000 a second at all.

1. What do cheap and frequent blocks gain when each member has its own cores, with all up and with ten down or frozen?
2. With larger blocks and more threads, what limits 31 members at 500,000 a second, from a cold start? Do they still collapse with ten frozen, and why?
3. Has the work since `df182bc1` cost latency or CPU at 40,000 a second?

The smallest cluster that answers them has 31 members of eight cores, a load machine in each of four regions, and one for the ledger.

## The answers

1. Cheap blocks, with more checkers, gain 10 to 19 ms at the median with all up, and use 5 to 10% less CPU. With ten down they gain nothing that we can tell from noise.
   Blocks every 12 ms gained 6 ms over blocks every 20, and collapsed with ten down. [940](940-cheaper-blocks-but-no-more-of-them.md) has the decision.
2. The committee carried 500,000 a second for 45 s with nothing refused, and missed the promise only in its first 5 s. With ten failing, it kept the promise at 250,000 in three runs of seven.
   [The slowest survivor sets the rate](961-the-slowest-machine-sets-the-rate.md).
3. `b206d305` had the latency of `df182bc1` and used 5% more CPU, in one run each. `b233dd94` is better in both.

We also found what we had not asked. **Killing ten members 3 s after ten others return still breaks the promise**, in two runs of two. Ten members on one machine had shown a p99 of 330 ms.
In the first of those runs, the last of the returned members was ready only 3.2 s after it was due to start.

## The runs

There were five sittings, each on new virtual machines with IFMA, in the `continent` topology, with rounds of 2 s and a retention of 5 s. The high rates needed eight load machines, and one each for `host check` and a follower.
In every run below, all that was confirmed settled in place, and no outcome was unknown. [The reports](870) are whole. Pairs are p50/p99 in ms, and a refusal counts as infinite.
*µs* is a member's CPU for a transaction. *Steal* is the time that its host took from the worst member. It varies so much that **a single pair of runs shows little**.

A run's name is its case. A number of three or four digits is thousands offered a second, and otherwise the rate is 40,000. `down1` and `down2` have ten down from that region, and 12 or 20 is the ms between blocks.
[The performance page](3141-the-results-before-0-3-0.md#the-method) describes the faults. The builds that have no commit were incremental, which may cost a little:

- *frequent* is 740's code on `b206d305`, with blocks every 20 ms. *cheap* is 940's, and *cheap-old-sdk* that without the SDK's choice of members.
- *wide* is `b206d305` with growing blocks and more threads. *merged* adds *cheap*, relief, slow start and striped posting.
- *jitter* is `b233dd94` with 961's last change to the window, and an SDK that gives up a refused transaction sooner. Only the former was kept.

### 1. Eight cores, EPYC family 25

| run | build | whole run | worst 5 s | refused | µs | steal, % |
|---|---|---|---|---|---|---|
| burst | wide | 571/1,797 | 676/1,802 | 0 | 18.7 | 53 |
| down1 | b206d305 | 197/264 | 201/283 | 0 | 27.1 | 37 |
| down1 | frequent | 239/395 | 240/406 | 0 | 27.0 | 55 |
| down1-12 | frequent | 6,738/∞ | ∞/∞ | 189,760 | 42.6 | 61 |
| frozen | b206d305 | 183/816 | 256/926 | 0 | 24.9 | 47 |
| frozen | frequent | 172/430 | 206/500 | 0 | 26.3 | 40 |
| frozen500 | wide | ∞/∞ | ∞/∞ | 3,588,215 | 8.9 | 56 |
| up | b206d305 | 168/239 | 170/242 | 0 | 27.2 | 61 |
| up | df182bc1 | 166/239 | 168/264 | 0 | 26.0 | 56 |
| up | frequent | 146/250 | 146/257 | 0 | 28.3 | 58 |
| up1000 | wide | ∞/∞ | ∞/∞ | 3,432,446 | 7.6 | 52 |
| up12 | frequent | 140/195 | 143/210 | 0 | 35.7 | 55 |

### 2. The same kind

| run | build | whole run | worst 5 s | refused | µs | steal, % |
|---|---|---|---|---|---|---|
| cut | cheap | 182/585 | 203/680 | 0 | 21.3 | 53 |
| down1 | cheap | 224/428 | 236/446 | 0 | 21.8 | 47 |
| down2 | cheap | 219/445 | 226/524 | 0 | 23.5 | 47 |
| frozen | cheap | 176/374 | 203/483 | 0 | 21.8 | 54 |
| up | cheap | 149/208 | 154/211 | 0 | 23.1 | 52 |
| up | cheap-old-sdk | 153/210 | 157/225 | 0 | 23.2 | 59 |
| up | df182bc1 | 167/244 | 168/253 | 0 | 24.4 | 51 |
| up20 | cheap | 150/196 | 150/202 | 0 | 26.7 | 49 |

### 3. The same kind

| run | build | whole run | worst 5 s | refused | µs | steal, % |
|---|---|---|---|---|---|---|
| burst | merged | 477/1,334 | 528/1,344 | 0 | 16.3 | 26 |
| down600 | merged | ∞/∞ | ∞/∞ | 3,876,902 | 10.5 | 45 |
| frozen150 | merged | 204/452 | 247/506 | 0 | 11.3 | 30 |
| frozen250 | merged | 359/1,017 | 465/1,163 | 0 | 8.6 | 32 |
| killed250 | merged | 258/560 | 301/631 | 0 | 8.7 | 20 |
| up500 | merged | 368/1,530 | 590/1,933 | 0 | 7.3 | 43 |

### 4. Four cores, family 25

| run | build | whole run | worst 5 s | refused | µs | steal, % |
|---|---|---|---|---|---|---|
| cut | b233dd94 | 160/508 | 184/709 | 0 | 18.1 | 31 |
| down1-1 | b233dd94 | 172/403 | 177/438 | 0 | 18.8 | 24 |
| down1-1 | df182bc1 | 182/300 | 188/326 | 0 | 20.5 | 19 |
| down1-2 | b233dd94 | 186/315 | 196/346 | 0 | 19.1 | 36 |
| down1-2 | df182bc1 | 181/301 | 192/342 | 0 | 20.5 | 32 |
| down1-3 | b233dd94 | 167/265 | 173/278 | 0 | 18.9 | 21 |
| down1-3 | df182bc1 | 175/280 | 183/315 | 0 | 20.3 | 7 |
| frozen | b233dd94 | 146/320 | 159/434 | 0 | 18.2 | 29 |
| frozen | df182bc1 | 162/498 | 173/594 | 0 | 19.4 | 12 |
| killed | b233dd94 | 151/236 | 163/307 | 0 | 17.9 | 18 |
| loop | b233dd94 | 153/245 | 162/307 | 0 | 18.1 | 14 |
| roll | b233dd94 | 146/240 | 153/260 | 0 | 19.4 | 28 |
| swap | b233dd94 | 157/1,188 | 163/1,352 | 0 | 16.3 | 7 |
| swap | df182bc1 | 185/2,265 | 315/2,376 | 0 | 16.4 | 13 |
| up1 | b233dd94 | 141/188 | 145/190 | 0 | 19.8 | 38 |
| up1 | df182bc1 | 150/198 | 156/199 | 0 | 21.9 | 13 |
| up2 | b233dd94 | 139/186 | 143/188 | 0 | 19.7 | 28 |
| up2 | df182bc1 | 152/203 | 155/222 | 0 | 21.7 | 26 |
| up3 | b233dd94 | 136/178 | 139/179 | 0 | 19.8 | 13 |
| up3 | df182bc1 | 153/242 | 157/283 | 0 | 22.1 | 23 |

### 5. Eight cores, family 26

| run | build | whole run | worst 5 s | refused | µs | steal, % |
|---|---|---|---|---|---|---|
| burst | jitter | 438/1,200 | 557/1,204 | 0 | 13.5 | 34 |
| down600 | b233dd94 | ∞/∞ | ∞/∞ | 3,576,532 | 8.5 | 51 |
| down600 | jitter | 1,392/∞ | 1,466/∞ | 1,096,757 | 6.0 | 22 |
| down600b | b233dd94 | ∞/∞ | ∞/∞ | 3,007,009 | 7.3 | 43 |
| down600b | jitter | 3,848/∞ | ∞/∞ | 2,307,334 | 6.6 | 33 |
| frozen250 | b233dd94 | 263/820 | 324/913 | 0 | 7.0 | 33 |
| frozen250 | jitter | 308/1,569 | 782/1,761 | 0 | 7.1 | 45 |
| frozen250b | b233dd94 | 224/642 | 256/709 | 0 | 6.8 | 39 |
| frozen250b | jitter | 211/516 | 230/578 | 0 | 6.9 | 30 |
| killed250 | jitter | 217/469 | 244/541 | 0 | 6.9 | 36 |
| killed350 | jitter | 288/671 | 311/733 | 0 | 5.9 | 31 |
| swap | b233dd94 | 172/1,184 | 180/1,368 | 0 | 17.8 | 30 |
| up1000 | jitter | 1,525/∞ | 1,638/∞ | 2,766,420 | 5.0 | 28 |
| up500 | b233dd94 | 228/1,190 | 377/1,835 | 0 | 5.3 | 39 |
| up500 | jitter | 233/926 | 360/1,458 | 0 | 5.5 | 28 |

## Runs that gave nothing

- The first run allowed 7 s for reading the log afterwards, which was too short. We began that sitting again.
- Six runs of the second sitting passed members a flag that their build lacked. We had looked only at the sitting's first run.
- **500,000 a second with ten killed**, on *jitter*, has no figures. The ledger's host took half of its time, and 18 s after the load only 4.3 million entries had settled and been checked, of 8.5 million offered.

## Earlier runs of `df182bc1`

The performance page had these, from other sittings, with loads of 10 to 25 s.

| machines | case | whole run | worst 5 s |
|---|---|---|---|
| 31 of four cores | all up | 151/196, 163/236, 151/201 | 168/270 |
| | ten down, including all of region 1 | 187/254 | 196/270 |
| | ten down, including all of region 2 | 239/577 | 278/754 |
| | ten frozen in mid-run | 179/505 | 217/672 |
| | ten killed in mid-run | 182/300 | 206/358 |
| | ten cut off in mid-run | 159/554 | 171/733 |
| | 250,000 a second | **345**/892 | **432/1,065** |
| | 400,000 a second offered | about 270,000 a second confirmed, 3.6 million in all | |
| 31 of eight cores | all up | 150/227, 144/199, 145/193 | |
| | ten down, including all of region 1 | 212/301 | |
| | ten frozen in mid-run | 167/400 | 179/565 |
| | 300,000 a second, with more threads | | **371/1,352** at first, and 255/391 in the next 5 s |
| one of 32 cores, for all members | all up | 194/335 | |
| | 10,000 a second | 155/201 | |

With all up, a transaction took 19.4 µs of each member's CPU on four cores, and 21.6 µs on eight.
On one machine at 40,000 a second the members queue for its cores, so that row does not predict a real committee.

## A sixth sitting

One machine cannot carry these at 40,000 a second either. Does replacing ten of 31 members, or rotating every key, keep the promise, with no gap over 750 ms? And what is the latency of 100 members?
Each member needs a machine of four cores.

These are all the runs, of `6d8984fa` on machines with IFMA. Nothing was refused or unknown, and all settled in place.

| run | seconds | whole run | worst 5 s | longest gap, ms | steal, % |
|---|---|---|---|---|---|
| ten of 31 replaced | 25 | 138/365, 137/366 | 144/573, 144/598 | 284, 300 | 25, 39 |
| every key rotated | 20 | 135/349, 144/359 | 144/528, 161/496 | 227, 317 | 42, 47 |
| 100 members | 15 | 203/285, 226/340 | 214/303, 264/363 | 97, 103 | 56, 57 |

So changes of committee meet their targets. Joiners ran on the leavers' machines, and had only 10 s of log to fetch. A hundred members keep the promise, and miss the target of 170/250.
Their median rose with each 5 s in both runs, so a longer run is needed.
