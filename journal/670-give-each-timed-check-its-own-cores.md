# 670: Give each timed check its own cores

**The problem.** `./test.sh` took 27 minutes on 32 cores. Checks with real processes had failed beside builds and campaigns, so [504](504-timed-checks-run-alone.md) ran them one after
another, and most cores stood idle. The target is 15 minutes, which is 480 core-minutes.

**What each part costs.** Measured on six cores of an AMD EPYC, often with other parts beside it. The whole was not run on 32 cores for this entry.

| part | CPU, in core-minutes | how it was measured, and its length |
|---|---|---|
| Building the tests; the release; the audit | 56; 28; 4 | Cold. |
| `servers` | 10 | Its 818 tests last 2,185 s together. The longest takes 80 s. |
| `system` | 16 | 73 tests in turn on three cores: 780 s. The busiest uses 2 cores. |
| `byzantine` | 16 | Ninety attacks in turn take 560 s, with 1.2 cores busy. |
| `python`; `typescript`; `audit` | 1; 4; 3 | 120 s on two cores; 190 s on three; 126 s on four. |
| `logic` | about 45 | Extrapolated: 314 of 502 tests took about 17, and the rest are the simulator's. |
| `simulate` | about 85 | Extrapolated from a fortieth of the seeds. Its profile is flat. |
| Planted bugs: simulator; fuzzer | 64; 8 | With their builds. One bug took about 35 of the 64. |
| `lint`; `differential`; `dependencies` | over 5; 7; 2 | |

**Options.**

- *A fixed set of cores for every check.* Simple, but a computing check would leave its cores idle in its serial stretches, and each size would be a guess.
- *Computing at idle priority on the timed checks' cores.* It would use the 115 core-minutes that they hold and leave idle. We did not try it, as caches and memory would still be shared.
- **Timed checks hold cores, and all computing shares the rest.** The runner moves every computing thread whenever a timed check starts or ends. We chose this.
  It hands out the cores itself, as wrappers that race for locks could not start the longest first.

**What was cut.**

- The planted bugs built every library again: for the fuzzer, for the simulator, and once more for the simulator's tests, which cannot abort on a panic. They now share the tree's builds. Cargo keeps a workspace's own crates
  apart for each `RUSTC_WORKSPACE_WRAPPER`, so a wrapper that does nothing isolates them. We estimate the gain at 50 core-minutes, and did not time the old scripts.
- The simulator comes from the one release build, and `just` is no longer built before anything else can start.
- `vote-before-sync` is first found at seed 33,936 of the 40,000 that its campaign may play. In order, 47 core-minutes had not reached it. With the cheapest seeds first it took about 35.
  Its last known seed is now played first, and the whole campaign only if that fails to find it.
- The test that the checker does not count a ledger's outage took 72 s. In simulated time it takes 0.06 s.

**What we did not do.** The simulator's crates run 1.6 times as fast at `opt-level = 3`, which would save about 10 core-minutes of `logic`, and slow every developer's build.
One planted build with `panic = "unwind"` would be simpler, but a panic would then count as a broken `Contract`, and so as finding a bug.

**Wrong guesses.** By the cube of the committee's size, the cheapest seeds first should have saved three quarters, and it saved about a third.
The first shared build shared nothing: the copy had its own `.cargo/config.toml`, Cargo added its flags to the parent's, and every hash changed.

**Still weak.** Chance finds `vote-before-sync` so seldom that any change to the protocol may move it beyond its campaign. The simulator should draw more crashes of a leader just after its vote.
`a_hundred_members_confirm` fails on six cores, as its members stay stalled, so a small machine cannot pass every check.
The first weakness is closed by [693](693-script-the-vote-before-its-sync.md).

## The first whole runs

| commit | machine | result |
|---|---|---|
| `7230b59c` | 32 cores, shared with other builds | 1,502 s. Four checks failed, all on the code: a new service that three kinds of test did not know, a repeated row in a document, and a refusal that the contract's cases did not expect. |
| `73fad4f5` | 32 idle cores | One test failed, and we stopped the run after about 850 s, in the campaigns. The builds took 193 s, `system` 422 s and `logic` 580 s. |

That test of epochs switches members off, and its clients go on calling them. A client then found a rival closing proof, at a height at which this test closes nothing. All tests use the same keys,
so it came from another test's server on a port that had been freed. Of 3,000 binds to port 0, 92 got one of 200 freed ports, and none got one that a socket still held without listening. The test now holds its ports that way.
