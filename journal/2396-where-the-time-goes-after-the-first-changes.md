# 2396. Where the time goes after the first changes to the pipeline

## The question for separate machines

Which rate now keeps the promise while the leader and then a region fail, beside `4e01fe61` on the same 31 machines and keys, and what limits it?
One machine of 32 cores cannot say: 31 members at 300,000 a second need about 100 cores, and the losses of [2392](2392-where-the-time-goes-before-the-pipeline.md) came from uneven machines and real links.
It takes 31 members, the ledger and the checker on eight cores each, and eight load machines of six.

## The answer

**The number that matters has not been shown to rise.** On good machines both builds held 300,000 once, and both missed 400,000. On poor ones neither held 250,000 three times running.
One gain is clear: with ten down and a slow leader, 40,000 a second are now all confirmed. A cold start and slow survivors stand in the way.

Pairs are p50/p99 in ms, the worst median and the worst p99 of any 5 s. **Bold** misses the promise. Every member keeps every payload, and the topology is `continent`.
Every run is in [the first set](2396/first-set.txt) and [the second](2396/second-set.txt). In the 36 that were checked, every confirmation settled at its position, and no outcome was unknown.
Two have no result, both of the new build. In one the load was started too late. In the other, at 350,000, the checker was 19 s behind when its time ended.

| | first set | second set |
|---|---|---|
| The new build | `0222de20`, before pieces and `auto` | `6a2af6a8`, which also capped each lane's bursts on any round trip |
| Links in Gbit/s, all sending to all: the median, and the worst | 3.35, 1.31 | 2.53, 0.79 |
| The limit: the worst link over 382 bytes, as every survivor takes every byte | 429,000 | 258,000 |

Each link was measured once, and which machines were slow changed within minutes. So that limit is rough: 400,000 were confirmed at times on the second set.

## The leader, and then a region, fail

| set, offered a second | `4e01fe61` | new |
|---|---|---|
| First, 300,000 | 293/987 | 243/819. Without the window's changes and checks on arrival: 250/950. |
| First, 400,000 | **285/1,384** | **252/1,188** |
| First, 500,000 | | **20% refused**, after a gap of 4.2 s |
| Second, 250,000 | **328/1,466; 362/860; 379/1,155; 373/1,425** | With `cubic`: 299/856; **397/1,147; 3% refused; 352/856**; 268/819 |
| | | With `auto`: 297/991; **786/2,277, 0.2% refused; 602/1,581; 330/1,524; 285/1,073** |
| Second, 350,000 | **19% refused** | No result |
| Second, 400,000 | | **33% refused**; 32% with three times the initial window |

**The new build's worst runs at 250,000 are worse than any of the old one's.** In its four worst, the median member had 1.2 to 1.7 cores stolen, against 0.9 to 1.2 in the old build's runs.
So the machines may explain it, but a regression is not ruled out. In those four the last member was 5 to 11 s behind, and in the old build's runs at most 5.3 s.
Members also compute 5 to 10% more, most of it in checks, which now run at a lower priority. Timing each change alone on slow machines comes next.

## CUBIC is the default

With no loss on the links, `auto` moved 112 and 144 of 930 links to BBR in the two runs at 250,000 that we counted. A full link or a stalled machine looks like loss to it.
The first 5 s had a p99 of 991, 1,442, 1,581, 1,524 and 1,073 with `auto`, against 856, 1,147, 913, 856 and 819 in the neighbouring runs with `cubic`.
So `cubic` is the default, and **default settings still collapse at 0.5% loss** ([2462](2462-cubic-until-it-falls-behind.md)). We had expected `auto` to cost nothing on clean links.

## Other loads, one run each

| | first set: old | new | second set: old | new, with `auto` |
|---|---|---|---|---|
| All up, 40,000 | 137/231 | 133/187 | 159/311 | 158/243 |
| Ten down, and a leader with half of its CPU, 40,000 | | 225/399 | **39% refused** | **301**/473 |
| The same, offered 600,000 for 12 s: confirmed a second | 271,000 | 423,000 | | **46,000** |
| A burst of 300,000 | | **404/1,221** | | **696/2,785**, 4,064 refused |
| Ten frozen, at 40,000 | | | | **364**/803 |

## The phases, and what the machines did

Each cell is the median member, the 90th percentile and the last. Phases are members' means in ms. All three runs are through the failures.

| | first set, 400,000: old | new | second set, 250,000: new, its worst run |
|---|---|---|---|
| A request | 250/934 | 232/706 | 372/∞ |
| Admission | 8, 37, 239 | 12, 17, 25 | 95, 169, 174 |
| Bundling | 10, 14, 19 | 10, 10, 10 | 9, 11, 13 |
| Proposal | 101, 117, 216 | 84, 96, 100 | 141, 190, 247 |
| QC | 62, 70, 113 | 63, 72, 79 | 121, 133, 205 |
| Derivation | 20, 25, 1,401 | 16, 25, 58 | 20, 27, 211 |
| Certificate | 52, 58, 61 | 54, 60, 63 | 101, 114, 125 |
| The log's longest lag, in s | 0.1, 0.2, 4.5 | 0.2, 0.3, 1.6 | 0.1, 0.9, 8.7 |
| Cores that computed | 2.3, 2.7, 2.8 | 2.5, 2.8, 3.0 | 2.5, 2.7, 3.1 |
| The kernel and tunnels, mostly sending | 1.2, 1.4, 1.5 | 1.2, 1.4, 1.4 | 1.0, 1.2, 1.3 |
| Stolen | 0.9, 2.4, 4.4 | 0.8, 2.0, 3.4 | 1.7, 3.7, 4.6 |
| Idle, at the median member | 3.2 | 3.3 | 3.0 |
| Its disk was busy | 25% | 26% | |

## Why the last were last

1. **A peak starts cold.** At 400,000 only the first 5 s missed. The first second confirms about 160,000, whatever is offered. The window starts at 44 MB, cannot grow before the first certificates, and takes a second to open.
   A wider start breaks the tests of sudden overload. Our one run with it was on machines that were over their limit anyway, and shows nothing.
2. **Slow members fall behind, and a dead region needs them.** The last were those with 3 to 5 cores stolen. At 500,000 they were 5 s behind, and nothing was confirmed for 4.2 s. Catching up from bare parts is meant for that.
3. **They waited: slow survivors still hold the window shut.** With ten down on the second set, their queue read 25 to 110 ms. The window stayed near 20 MB, while the median machine had 4.5 cores idle.
