# The measurements of version 0.1

The pages on performance, attacks and the audit had grown into histories. The first alone mixed figures from more than
ten commits, so a reader could not tell what the present code does. The pacemaker and the store have since been
replaced, so many of those figures also describe code that no longer exists.

We could have deleted them, but they record misses that nobody has shown to be fixed. So the reference pages now keep only
what is true of the present code, and one line for each known limit. The rest is here, as it stood at `9d58cb7`, in
[the old words](README.md#the-old-words). Rule numbers, flags and the names of attacks are those of that commit.

- [Performance](#performance)
- [What each attack cost](#what-each-attack-cost)
- [The audit](#the-audit)

## Performance

The *wait* runs from the moment a transaction was due until its client has verified the
pre-confirmation. Figures are p50/p99 in milliseconds, one for each run, and no finished run of a series is
left out. *Within P3* means under 300/1,000 in every 5 s. Load is open-loop, every signature is checked, every
disk is synced, and settlement is running. [benchmarking.md](../docs/benchmarking.md) defines the traffic and the
`continent` topology.

Builds are named by commit. **The code has changed since `3af52e6`, the newest that was timed on 31 machines**, and
much was timed only on older ones. In particular, no burst below met the [limit on how fast intake rises](078-let-intake-rise-gradually.md). Most runs last half a minute or less. Their reports are not in the repository.

### Against the targets

With 31 members on machines of their own, at 40,000 a second, unless the row says otherwise.

| target | result |
|---|---|
| all up: 160/250 | Met in 5 of 5 runs. |
| 10 down, whichever region: 210/350 | p50 is met. At `3af52e6` so is p99, but for region 2, where **2 of 3 runs miss** by their first second; region 0 was not run. Earlier builds **missed once with each of regions 1, 2 and 3**. |
| 10 killed, frozen or cut off: a gap of 600, and within P3 | Met in 10 of 11 runs. **One with ten cut off missed both.** |
| the leader loses power with 300,000 in flight | Met in 3 of 3, with 460,000: all were confirmed once. The burst itself waited over 2 s. |
| one heavy client; a 12-minute round | Met, on earlier builds. The round was run once. |
| 250,000 a second on four cores | Carried at about 170/230 once under way, but **the first 5 s broke P3 in 4 of 9 runs**. Earlier builds only. |
| 100,000 a second on one machine | With IFMA, within P3 in 3 of 4 runs. **Without it, about 70,000**, and [a slow disk](#without-ifma-and-on-a-slower-disk) **breaks P3 at 40,000**. |
| 10 µs of CPU a transaction | **Missed in 3 of 4 runs** with all up: 9.4, 11.2 and 12.0, and 10.3 at `3af52e6`. |
| bytes within 1.3 times the transactions' | Met: about 1.04, with TLS and TCP estimated. |

[The next part](#what-each-attack-cost) has the waits under attack and overload, which are worse.

### On 31 machines

Each member has a virtual machine with four cores of an AMD EPYC, with AVX-512 IFMA. Each region has one more
for its load. Their traffic goes through tunnels that add the delays, and their hosts are shared.

#### At `3af52e6`

Default settings, rounds of 2 s, and three cores for each region's load.
Runs last 10 s, or 15 with a cut, so the slow first second
([journal 068](068-the-first-second.md)) weighs more than in longer ones. Nothing was refused or
unknown, and all settled at its position.

| 40,000 a second | wait | p99 of the first second | worst p99 of a later one | longest gap, ms | CPU, µs |
|---|---|---|---|---|---|
| all up | 155/193 | 187 | 204 | 102 | 10.3 |
| 10 down, with region 1 | 194/294 | 373 | 246 | 216 | 9.6 |
| ... with region 2 | 194/**438**, 191/**454**, 191/265 | 498, 516, 322 | 258, 256, 247 | 233, 210, 201 | 9.9, 9.8, 9.5 |
| ... with region 3 | 172/219, 173/258, 189/265 | 243, 305, 260 | 227, 230, 305 | 141, 208, 122 | 9.9, 10.2, 10.2 |
| 10 with the leader cut off, and back | 181/550, 187/559 | 227, 268 | 864, 881 | 370, 389 | 9.1, 9.3 |

The worst 5 s of the cut-off runs were 194/754 and 201/754. A third was stopped before it ended, and has no figures.

**The leader loses power under a burst.** 450,000 came at once on top of the 40,000 a second, and about 460,000 were
in flight at the peak. 350 ms later the leader was frozen. Then its machine's power was cut, which dropped its
unsynced writes, and it was started again. In three runs all 810,000 were confirmed once and settled there.
The burst waited 2.1 to 2.3 s at p99, so those 5 s were outside P3. From two seconds after it, every second was
within 158/231. The member's power came back only after the load had ended, and it was ready 2.2 to 3.2 s later.

#### At `69d7dc1`

An earlier build, set to the present intervals and threads, with `check_grace_ms = 25`, no warm memory, and eight
cores for each region's load. Runs last 15 to 25 s, with rounds of 2 s. Nothing was refused or unknown, and all
settled at its position.

The machines grew slower: over the half hour of this series, the same work rose from 9.4 to 12.0 µs of CPU. Late
in it, about a hundred more machines were joining the same network.

| 40,000 a second | wait | worst 5 s | longest gap, ms | target | met |
|---|---|---|---|---|---|
| all up | 149/202, 152/199, 154/216 | 153/234, 155/210, 156/249 | 119, 119, 145 | 160/250 | 3 of 3 |
| 10 down, with region 1 | 190/280, 195/283, 196/314 | 194/317, 200/315, 203/350 | 170, 219, 252 | 210/350 | 3 of 3 |
| ... with region 0 | 168/234 | 175/247 | 169 | | yes |
| ... with region 2 | 192/365 | 199/434 | 246 | | **no** |
| ... with region 3 | 175/1,076 | 181/1,130 | 250 | | **no** |
| 10 with the leader killed, and back | 170/248, 170/250, 171/267 | 192/281, 194/285, 194/348 | 118, 121, 197 | gap 600; 300/1,000 in every 5 s | 3 of 3 |
| ... frozen | 176/467, 175/451, 172/478 | 197/733, 196/668, 195/815 | 401, 225, 341 | | 3 of 3 |
| ... cut off | 172/478, 171/407, 175/1,399 | 196/684, 195/746, **387/1,917** | 408, 277, **765** | | 2 of 3 |
| one client sends nine tenths | 158/202, 159/217, 158/215 | 161/210, 165/246, 164/245 | 122, 132, 145 | 300/1,000 | 3 of 3 |
| a 12-minute round of 29 million, at `231d2cf` with 20 ms blocks | 138/177; p50 was 137 to 139 in every minute | 144/264 | 125 | no drift | yes |

![The wait in each second, through the failure of ten members](129/failures.svg)

The plot has one run of each, and not the cut-off run that missed. The three misses:

- With region 2 down, the first second of the load was slow (p99 481 ms).
- With region 3 down, two seconds had a p99 over 1 s, and no member had a slow sync or step.
- The third cut-off run was slow for three seconds.

The last two fell in the minutes when the network was changing, but we have not shown that to be the cause. With
ten down a quorum needs every survivor, so any one machine's hiccup is everyone's.

The burst of 450,000 was played here too, with the leader frozen and no power cut. In three runs all were
confirmed once, and waits were back within P3 three seconds after the burst.

**Bytes.** A member sent 384 to peers for each transaction of 382, before TLS and TCP, which add about 3% by our
arithmetic. A pre-confirmation had at most 785 bytes.

#### Against the baseline

The commit tagged `baseline`, alternately with the runs at `69d7dc1`.

| | `baseline` | `69d7dc1` |
|---|---|---|
| all up | 139/183, 143/191, 144/200 | 149/202, 152/199, 154/216 |
| ... CPU a transaction, µs | 10.8, 13.0, 13.7 | 9.4, 11.2, 12.0 |
| 10 down, with region 1 | 204/320, 208/369, 207/354 | 190/280, 195/283, 196/314 |
| 250,000 a second | 192/1,302, 463/1,984, 1,407/3,342 | 170/753, 174/965, 186/1,821 |

With all up we are 10 ms *slower* than the baseline, on purpose: that bought an eighth of the CPU
([journal 005](005-how-much-to-coalesce.md)).

#### Capacity

Once under way, four-core machines carry 250,000 a second at about 170/230 ms and under 5.2 µs a transaction.
Nothing was refused. But the first two seconds of such a load, from idle, are slow, and can break P3 in the first 5 s:

| | first 5 s | within P3 |
|---|---|---|
| `69d7dc1` | 181/889, 198/1,212, 213/2,310 | 1 of 3 |
| `1cebacf`, with `warm_memory_mib = 0` | 233/1,107, 194/908, 188/859 | 2 of 3 |
| alternately with that, and the default of 192 | 178/428, 185/1,359, 184/788 | 2 of 3 |

`1cebacf` also ran once with all up (152/210) and once with region 1 down (197/359), for 15 s each.

![The wait over whole runs, against the load](129/load.svg)

The plot has one run for each point. For four cores at 250,000 that is the best of the three at `69d7dc1`.

On eight cores the knee is between 350,000 and 400,000 a second, by single runs of an earlier build with 20 ms
blocks. It is set by how many bytes may be in flight, not by CPU. A trial with larger blocks, which we did not
keep, carried 500,000 at 201/332 ms in its last 5 s, but with a p99 over a second for the whole run.
[Journal 008](008-what-limits-throughput.md) has the profile, and what stands before a million.

#### The committee's size

40,000 a second, one 15 s run each, on 31 eight-core machines. The build had 20 ms blocks, and its commit was
not recorded. Above 31, members share machines, up to four to each, which we suspect explains the wait at 100.

| members | wait | CPU a transaction, µs | socket writes a second, each member | bytes to peers a transaction |
|---|---|---|---|---|
| 4 | 140/302 | 13.9 | 630 | 292 |
| 10 | 138/185 | 11.3 | 1,860 | 352 |
| 31 | 139/175 | 12.8 | 6,330 | 392 |
| 64 | 153/197 | 15.1 | 12,400 | 419 |
| 100 | 236/466 | 18.1 | 15,800 | 487 |

Each member writes about 160 to 210 times a second to each other, so a member's messages grow with n, and the
committee's with its square. The data that a member moves hardly grows. In a small committee each member
checks a larger share of the signatures.

### On one machine

All 31 members, the ledger and the load on 32 virtual cores of a 2.6 GHz Xeon with AVX-512 IFMA. The command is
`larkspur bench --members 31 --rate 40000 --seconds 30`, with these flags. Where `1cebacf` has two runs, the second
also had `--round-seconds 3`. Beside the later runs, other work had up to four cores. Nothing was refused or unknown.

| flags | wait at `1cebacf` | CPU, µs | wait at `3af52e6` | CPU, µs |
|---|---|---|---|---|
| none | 55/85, 56/87 | 14.7, 15.2 | 63/101 | 17.4 |
| `--down 10` | 55/83, 55/88 | 16.2, 16.0 | 54/93 | 15.5 |
| `--topology continent` | 183/287, 200/266 | 15.2, 15.9 | | |
| `--rate 80000 --seconds 10 --round-seconds 2` | 87/156 | 9.4 | | |
| `--rate 100000 --seconds 10 --round-seconds 2` | 153/275 | 8.1 | 211/540, 175/542, **241/737** | 8.3, 8.2, 8.3 |

The bold run broke P3 in its first 5 s. No other promise was broken. The machine itself had become slower between
the two series: alternately for 10 s, the earlier build then gave 63/197, 63/97 and 63/95, and `89d0630` gave 65/115,
59/95 and 66/112. With three members of `89d0630` wiped at 12 s of 25, the worst 5 s had a p99 of 264 ms.

To kill the leader under a burst, put `at_ms,action,target,arg` and `3300,kill,leader,` in `kill.csv`. So
large a burst is beyond P3 on this machine.

| `--faults kill.csv` and | build | in flight at the kill | outcome |
|---|---|---|---|
| `--rate 5000 --seconds 4 --burst 340000@3000` | `1cebacf` | 342,000 | all 360,000 confirmed once, within 5 s at p99, in 3 of 3 runs |
| `--rate 40000 --seconds 8 --burst 400000@3000` | those of [journal 071](071-keep-a-backlog-where-it-came-in.md) | about 420,000 in two of the runs | all 720,000 confirmed once, in 6 to 11 s at p99, in 3 runs; 4% and 11% **refused** in 2 more, while other work took most of the cores |
| the same, with `--round-seconds 2` | `3af52e6` | | all confirmed once, in 7.3 s at p99, in one run |

#### Without IFMA, and on a slower disk

32 virtual cores of an EPYC that lacks IFMA, with one virtual disk. **A 30 s run with all up is more than that
disk can be relied on for.** It takes about 13 GB quickly, and then often no more than 350 to 550 MB a second,
with or without Larkspur. The run writes 16.7 GB, at 540 MB a second. Until the disk slows, the wait is about 82/115.
After that a backlog grows, and the last 5 s can break P3
([journal 074](074-be-patient-when-disks-are-slow.md)).

At `74c0efd`. Nothing was refused or unknown, and no promise but P3 was broken.

| flags | wait | worst 5 s | CPU a transaction, µs | within P3 |
|---|---|---|---|---|
| none | 87/2,031, 87/1,747 | **991/2,703, 1,020/2,114** | 18.4, 18.7 | **0 of 2** |
| `--down 10 --round-seconds 2` | 73/107, 72/106 | 75/110, 73/108 | 22.2, 22.1 | 2 of 2 |
| the leader and members 1 to 9 killed at 5 s and restarted at 10; `--seconds 15 --round-seconds 2` | 84/295, 82/245 | 96/332, 95/264 | 18.0, 17.8 | 2 of 2 |
| `--rate 60000 --seconds 5 --round-seconds 2` | 158/238, 152/227 | | 14.1, 14.1 | 2 of 2 |
| `--rate 70000 --seconds 5 --round-seconds 2` | 249/659, 245/370 | | 12.9, 12.5 | 2 of 2 |

100,000 a second is out of reach there, and so is 10 µs: Ed25519 alone takes 9
([journal 075](075-assume-avx2-and-little-else-helps.md)).

The changes of journals 074 and 075 together, alternately with the commit before them, for 30 s with
`--round-seconds 2`. The disk does not slow in every run, so some of the difference in p99 is luck.

| | before | after |
|---|---|---|
| all up | 92/3,988, 86/118, 87/304 | 83/115, 82/115, 83/502 |
| ... CPU a transaction, µs | 19.7, 19.6, 19.4 | 19.1, 19.0, 18.8 |
| `--topology continent` | 234/3,205, 247/850, 228/1,367 | 215/865, 209/268, 203/260 |
| within P3, of these six | 3 | 6 |

The commit tagged `baseline` cannot carry 40,000 a second there. Alternately, for 12 s with `--round-seconds 2`:

| | `baseline` | `89d0630` |
|---|---|---|
| all up | 9,847/infinite, 11,354/infinite, 8,012/16,007 | 93/139, 88/123, 82/115 |
| `--topology continent --down 10 --down-region 1` | 2,441/infinite, 2,096/4,416, 2,546/8,438 | 220/267, 220/314, 212/256 |

[Journal 065](065-hand-over-without-a-gap.md) times two changes to hand-overs, which took 54 ms off that last p99.
[Journal 076](076-time-three-earlier-gains-alone.md) times CUBIC, the second link thread and warm memory,
each alone. The first two show no gain on one machine.

## What each attack cost

Three kinds of attack do real harm:

- **Leaders who fail in a row.** Each that answers pings costs a timeout. Ten in a row stop the committee for
  9 s, and members refuse as `stalled` meanwhile. They are then benched for 8n views (E2). As the
  order is drawn anew in each rotation (E1), so long a run is rare. While the bench has room, one liar can
  also make up to three honest leaders after it fail, and so be benched (E3). Several such liars can chain
  their turns while patience grows: in the worst of 100,000 simulated seeds, three of ten stopped the committee for 30 s.
- **A flood of bytes** from ten members of 31, which took p99 to about 4 s, or worse: [see below](#floods).
- **A lane full of valid transactions**, which is overload by another door.

The figures are from [real liars](../docs/testing.md), by `testing/byzantine/measure`, on the `continent` topology. No
run broke a promise other than P3, and bold figures are beyond P3's bounds.

Each row is one run, in the order shown. All processes shared one machine's 32 cores with other work, and *load* is
the load average at the run's end, so compare a row with the nearest *none*. *Gap* is the longest time
with no confirmation. *MiB* is the largest honest member's peak, and *CPU* the mean one's for each
transaction. A wait is *never* if too many were not confirmed.

### Lies

10 members, of which 3 lie, at 3,000 transactions a second for 20 s. First, at `3af52e6`:

| attack | p50 ms | p99 ms | gap ms | unconfirmed | failed views | MiB | CPU µs | load |
|---|---|---|---|---|---|---|---|---|
| none | 154 | 191 | 142 | 0 | 0 | 248 | 101 | 18 |
| `--mute-leader` | 161 | 753 | 678 | 0 | 3 | 247 | 100 | 21 |
| `--lie EquivocatingLeader` | 160 | 246 | 111 | 0 | 0 | 248 | 105 | 18 |
| `--lie Usurper` | 154 | **1063** | 1107 | 0 | 3 | 247 | 94 | 16 |
| `--lie CrookedLeader` | 155 | **1079** | 1156 | 0 | 4 | 249 | 94 | 17 |
| `--lie SlowLeader` | 159 | 432 | 298 | 0 | 3 | 218 | 92 | 17 |
| `--lie LaneCensor` | 163 | 378 | 143 | 0 | 0 | 247 | 95 | 16 |
| `--lie SkippingLeader` | 155 | 562 | 555 | 0 | 1 | 247 | 103 | 17 |
| `--lie StrandingLeader` | 170 | **1967** | 1995 | 0 | 7 | 248 | 96 | 14 |
| `--lie DecoyLeader` | 153 | 537 | 519 | 0 | 2 | 248 | 96 | 13 |
| `--lie FalseClock` | 154 | 189 | 104 | 0 | 0 | 217 | 97 | 11 |
| none | 155 | 209 | 106 | 0 | 0 | 244 | 96 | 9 |

The rest were recorded in `b269ff6`. That build had no warm memory and no budgets for peers, and its leaders came in
a fixed order, with the liars in a row. `Miser` has no figures.

| attack | p50 ms | p99 ms | gap ms | unconfirmed | failed views | MiB | CPU µs | load |
|---|---|---|---|---|---|---|---|---|
| `--lie InboxCensor` | 155 | 204 | 111 | 0 | 0 | 94 | 105 | 12 |
| none | 156 | 208 | 122 | 0 | 0 | 103 | 100 | 11 |
| `--lie WithholdingLane --victims 4` | 188 | 666 | 323 | 0 | 1 | 114 | 96 | 13 |
| `--lie EquivocatingLane --victims 4` | 164 | 456 | 159 | 0 | 0 | 99 | 99 | 15 |
| `--lie ForgingLane` | 168 | 391 | 133 | 0 | 3 | 116 | 96 | 19 |
| `--lie FalseWitness` | 166 | 434 | 191 | 0 | 3 | 123 | 94 | 15 |
| `--lie YesMan` | 155 | 197 | 119 | 0 | 0 | 99 | 102 | 16 |
| `--lie BadSigner` | 193 | 678 | 637 | 0 | 1 | 135 | 95 | 25 |
| `--lie Secretive` | 185 | 278 | 112 | 0 | 0 | 103 | 82 | 47 |
| none | 170 | 222 | 122 | 0 | 0 | 107 | 76 | 59 |
| `--snub refuse` | 167 | 217 | 126 | 0 | 0 | 99 | 79 | 67 |
| `--snub swallow` | 170 | 459 | 148 | 0 | 0 | 110 | 86 | 63 |
| `--lie Flooder` | 193 | 337 | 147 | 0 | 3 | 127 | 94 | 63 |
| none | 160 | 205 | 119 | 0 | 0 | 104 | 84 | 59 |

A false historian needs somebody who catches up. With one honest member wiped twice, p50 and p99 were
190 and 284 ms, against 160 and 228 with no lie.

With 10 liars among 31 members, at 1,000 a second. All rows but the last are of that older build, in which these
seats led in a row. The mute leaders' runs took 50 and 40 s.

```sh
CLUSTER='--members 31 --liars 6,19,1,14,27,9,22,4,17,30 --rate 1000 --seconds 20' \
  testing/byzantine/measure '' '--lie SlowLeader'
```

| attack | p50 ms | p99 ms | gap ms | unconfirmed | failed views | MiB | CPU µs | load |
|---|---|---|---|---|---|---|---|---|
| none | 218 | 500 | 115 | 0 | 0 | 114 | 283 | 72 |
| `--mute-leader` | 195 | **never** | 9267 | 6909 | 10 | 121 | 298 | 68 |
| `--lie SlowLeader` | 258 | 647 | 628 | 0 | 7 | 114 | 174 | 76 |
| `--lie LaneCensor` | 179 | 601 | 233 | 0 | 0 | 100 | 308 | 63 |
| `--lie WithholdingLane --victims 11` | **398** | 682 | 325 | 0 | 1 | 110 | 306 | 54 |
| `--snub swallow` | 189 | 496 | 110 | 0 | 0 | 89 | 302 | 64 |
| `--mute-leader`, with the order drawn | 159 | **1186** | 1248 | 0 | 9 | 220 | 419 | 15 |

[Journal 036](036-attack-real-members.md) has the other runs.

### Floods

Each peer has a budget, which its bundles refill when they are sequenced (F1 to F6). One that overdraws
it is not read, and one that is caught lying has no link for a minute. With 31 members, a flooder gets
17 MiB read at first, a full block more for each that is under way, and then 3 MiB or 1,000 messages a second.
None of that is written to disk. One that first behaves well can save up, and so get 256 MiB read at first.

Here f members flood for 20 s, as recorded in `508bb08`. The liars had 8 cores to themselves, and
all else the other 24, so that a flood could not simply take its victims' CPU. Other work ran on both.
*MiB* includes 192 of warm memory. *Read* is what the mean honest member read from all peers, in MiB.

```sh
LIAR_CORES=0-7 HONEST_CORES=8-31 testing/byzantine/measure '' '--flood '{chatter,requests,bundles,junk,lane}
```

| members, rate | flood | p50 ms | p99 ms | gap ms | unconfirmed | failed views | MiB | CPU µs | read | load |
|---|---|---|---|---|---|---|---|---|---|---|
| 10, 3,000 | none | 153 | 240 | 109 | 0 | 0 | 247 | 91 | 23 | 53 |
| | `chatter` | 186 | 458 | 141 | 0 | 1 | 221 | 115 | 24 | 37 |
| | `requests` | 188 | 484 | 143 | 0 | 0 | 247 | 106 | 25 | 38 |
| | `requests --percent 4` | 177 | 300 | 111 | 0 | 0 | 247 | 206 | 24 | 32 |
| | `bundles` | 198 | 519 | 222 | 0 | 1 | 261 | 113 | 381 | 46 |
| | `junk` | 183 | 333 | 153 | 0 | 1 | 247 | 101 | 69 | 28 |
| | `lane` | **500** | 936 | 235 | 0 | 0 | 391 | 513 | 1733 | 45 |
| 31, 1,000 | none | 182 | 365 | 148 | 0 | 0 | 245 | 332 | 15 | 58 |
| | `chatter` | 217 | 537 | 230 | 0 | 0 | 247 | 302 | 20 | 52 |
| | `requests` | 214 | 567 | 313 | 0 | 0 | 247 | 335 | 25 | 54 |
| | `bundles` | **916** | **3895** | 2874 | 23 | 18 | 279 | 301 | 916 | 57 |
| | `junk` | **322** | **1284** | 631 | 0 | 4 | 333 | 222 | 175 | 60 |
| | `lane` | **1293** | **3598** | 1107 | 0 | 9 | 407 | 556 | 743 | 77 |

What is left:

- **With 31 members, `bundles` missed P3 in every run**, and some runs left up to 20% unconfirmed. At `89d0630`,
  with no other work on the machine, it gave 373 and 3,946 ms, and `junk` 188 and 946, with all confirmed. We
  suspect the proxy that makes the delays, which every flooded link shares: without it `bundles` gave 138 and
  1,138 ms. Floods have not been run on separate machines.
- **A full lane is not a flood that anyone can tell.** Other lanes keep their turns (L3), but wait
  behind its blocks. It is checked, and written to every member's disk.
- **Some requests are free.** A liar may fetch each block's contents once, and share the 64 MiB a
  second at which a member serves batches. `--percent 4` is a flood slow enough to stay within budget.
- **A member that is behind cannot tell either**, and reads a full block more for each that it lacks.
- **An honest peer can be overdrawn** if its link keeps breaking while its lane is full. It is then
  unread until it has paid, unless a quorum needs it.

[Journal 073](073-read-a-peer-only-as-far-as-it-has-earned.md) has the other runs.

## The audit

The last runs on 31 machines are of `fd7cac6`: four seeds, and 141 million transactions. **Two seeds
passed. The other two had one violation each**, and were not run again. No transaction was lost, moved,
forged or settled twice. [R8](../docs/spec/recovery.md#falling-behind) and the limit on how fast intake rises came after that commit, and have
been audited on one machine only.

| run | commit | transactions | faults | violations |
|---|---|---|---|---|
| 31 machines, seed 1 | `fd7cac6` | 35,280,205 | 366 | **1 `p3_fast`** |
| 31 machines, seed 2 | `fd7cac6` | 35,237,823 | 374 | 0 |
| 31 machines, seed 3 | `fd7cac6` | 35,194,068 | 390 | 0 |
| 31 machines, seed 4 | `fd7cac6` | 35,239,537 | 366 | **1 `true_expired`** |
| 31 members on one machine, at 10,000 a second: the nine episodes that need no machine of their own | `52f3c8a`, with R8 | 3,642,674 | 194 | 0 |
| the same, with intake rising as on two cores | `3b22e66`, with both | 3,639,352 | 194 | 0 |
| one machine, at 40,000 a second, seed 5: full disks, partitions, kills and 69 floods | `3b22e66` | 21,683,446 | 132 | **15 `p3_fast`** |

A fault is one for each host that hit itself or lost power, and one for each episode from outside.

In the last run, 31 members shared 24 cores, which were 87% busy before any fault. A `split` of 20 s left a backlog of
about 800,000. **That took 28 s to clear, where the audit allows 10**, and p50 reached 3.6 s meanwhile. All 15 violations fell in
that time. Shorter runs did the same with and without the limit on intake: 29 s, against 27 and 28. We put it down to the
lack of spare CPU, as `split` passed on 31 machines, but have not shown that. **It is not fixed.** In the other windows p50
was at most 197 ms. One of them hid a flood that met ten returning members, and took the others' p50 to 425 ms for 1.9 s.

### The two violations

- **One window had a p50 of 325 ms**, and a p99 of 744. It lasted 2 s, while ten members had full disks.
  One recorder saw it; the other three had 234 to 250 ms. Two things met. That recorder was signing a
  flood, and sent its other transactions late, which counts in their waits: some by 532 ms, where 20 is
  usual. Then the flood reached a member, and for half a second another recorder's p50 was about 350 ms
  too. So we take the recorder to be part of the cause, and the committee the rest. On one machine, a burst
  alone can do as much ([journal 050](050-audit-from-the-documents-alone.md#what-the-repeat-showed)).
  A member's intake now rises only gradually, which keeps the others within P3 in
  [a copy of this case on one machine](078-let-intake-rise-gradually.md), in 4 runs of 5. **The seed has not been run again with that.**
- **The ledger said `expired` 102 ms early**, by a recorder's clock. The audit allows 100. The machines'
  clocks had drifted apart for an hour. In that minute, rounds reached that recorder 84 to 101 ms
  *before* the time at which they say that they closed, after 10 ms on the way. Six minutes later we
  measured the ledger's clock as 121 ms ahead of it. So we believe that the refusal was true by the
  ledger's clock, which is what G8 asks. The transaction has no position.

### By promise

All on `fd7cac6`, over the four seeds. [The promises](../docs/promises.md) say what each check is. Every check had
something to judge in every record.

| promise | how it was tested | judgements | violations |
|---|---|---|---|
| P1 unique | Twins, resubmissions and look-ups through any member, and the whole settled log | 156,455,994 | 0 |
| P2 settled | All 136,762,059 confirmed transactions, and every header shown, against the ledger | 166,364,585 | 0 |
| P3 fast | The waits of 87,085,795 transactions, by window and recorder | 832 | **1** |
| P4 answered | 193,542,271 sendings, with floods. 8,192,811 were refused as `overloaded`. 771,457 got no answer, all on streams that broke in a fault. | 422,739,818 | 0 |
| P5 authentic | Flawed and forged transactions all along, and every settled entry | 684,439,484 | 0 |
| P6 durable | 1,496 faults. Every member lost power at once 8 times, and so did the ledger. | 9,345,092 | 0 |
| P7 accountable | Every certificate shown. No member lied, so evidence is tested only by the fork in `testing/audit/test.sh`. | 9,863,211 | 0 |
| P8 forced | 62,314 receipts, 2,935 of them while more than f members were down | 155,543 | 0 |
| what the other documents add | Feeds, refusals, statuses, proofs and rounds | 441,927,628 | **1** |

Judgements are not independent: some checks share a test, and each recorder reads the whole log.

| | |
|---|---|
| P3's worst p50s | 325, 264 and 250 ms, all with ten full disks |
| P3's worst p99s | 795, 791 and 766 ms, all with ten members that could not hear the others |
| P3 with ten wrong clocks | At worst 199 ms at p50 and 291 at p99. No view failed. |
| The longest wait that was timed | 2.8 s |
| Not timed | 35% of plain transactions: those in or near a time with more than f down, a power cut, packet loss or slow disks. With every disk slow, members' own p50 passed 2.5 s. |
| From a start on a wiped disk to voting | 3.7 to 10.1 s, in 48 wipes. From the wipe itself, 10.1 to 16.7 s, as the member is kept down for up to 6.7 s. |
| The same from a rolled-back disk | 2.8 to 5.2 s, in 47 rollbacks |

### The machines and the faults

Each member, the ledger and each of four recorders had a virtual machine with two cores of an AMD EPYC
and 8 GiB. They were in four regions, with round trips of 20 to 70 ms, through tunnels that use the same
cores. With no fault, a member's machine was about 75% busy, and a recorder's 45 to 85%. The recorders sent
40,000 transactions a second in all. The ledger ran with `--min-free-disk-mib 256`, as its log nearly fills its
disk. The records were checked after the last seed, against each ledger started again on its own data. One
check could not connect at first, and judged nothing; it was started again.

A seed plays all 23 episodes, in 460 s set aside for faults. That makes **30 min 40 s** on one commit. Some faults
fill less than their 20 s. Power was off for 8 to 14 s. Packet loss (5%) and slow disks (100 operations and 8 MiB a
second) lasted 14 s. A wipe or a rollback ends when the member is back.

### Earlier runs

These failed in three ways, and the system was changed for each. [Journal 050](050-audit-from-the-documents-alone.md)
has the story.

- **A false `pruned`**, while the ledger was down (`true_pruned`).
- **A lost disk could take minutes to replace**: 35 to 128 s. One member took 71 s, where the record ends after 58
  (`p6_returns`; [journal 070](070-go-back-only-as-far-as-ids-live.md)).
- **Wrong clocks could break P3.** Three such members led in a row, and p99 was 1.8 s
  (`p3_fast`; [journal 066](066-go-by-a-quorums-clocks.md)).

| run | commit | transactions | faults | violations |
|---|---|---|---|---|
| `testing/audit/test.sh`: 4 members on one machine; P3 not judged | `7522a18` | 58,524 | 15 | 0 |
| 7 members on one machine, two recorders | `7522a18` | 194,120 | 37 | 1: `true_pruned` |
| 31 machines, seed 1 | `7d005f1` | 35,166,917 | 366 | 4 `p6_returns`; 1,256 `true_pruned` |
| 31 machines, `ledger_kill` and `ledger_stall` only | a build soon after `ffc76e8` | 4,276,339 | 2 | 0 |
| 31 machines, seed 1 | `4190b6c` | 35,280,227 | 366 | 4 `p6_returns` |
| 31 machines, seed 2 | `4190b6c` | 35,164,380 | 374 | 4 `p3_fast` |
| 31 machines, seed 3 | `4190b6c` | 35,234,379 | 390 | 0 |
| 31 members on one machine, at 10,000 a second: the nine episodes that need no machine of their own, with P3 judged | `7deb532` | 3,681,792 | 194 | 0 |

Members there had four cores for seed 1, and three for the others. Each recorder reports for itself, so one
late member or one slow window counts up to four times. The full runs had the same schedules and load as
the last ones, and fewer checks: no `log_time`, `posted_kept` or `posted_settles`, and none of a server's excuses, its
oldest height, or why a stream broke.
