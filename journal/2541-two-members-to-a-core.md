# Let two idle members share a core in the tests

## The problem

`./test.sh` took 31 minutes on 32 cores, and the target is 20. A test of real processes reserved a core for each member, so `ethereum` ran one committee at a time and `system` three.
The `seconds` in `checks.toml`, which order the schedule, were older than most of the tests.

## What the tests use

We ran the 226 tests of `crates/cli/tests/system` that play no flood, four at a time on three cores. That is 5.3 members to a core. **All passed**, in 2,485 test-seconds, and used 1,340 s of CPU.
[Each test's figures](2541/crowded.csv) are kept. By module, a committee of four used from 0.25 cores (`old_ledger`) to 0.86 (`archives`), and the busiest test 1.6. So two cores are enough for any of them.
A second such run, of 228 tests on later code, failed only in four tests of the upgrade, which had found a real bug: a setting that a release had written was refused.

## What changed

| change | the whole run, by a model of the schedule |
|---|---|
| None | 1,815 s |
| Order the checks by their real times. `./test.sh --record-times` now copies them from a run. | 1,540 s |
| Two members to a core, except in `abuse`, `strangers`, `ports` and `schedules`, which play or judge a load | 1,240 s |
| Tests that are not about disks work in `/dev/shm` | Not modelled |

The model plays `tools/checks/schedule.py` with estimated times, and assumes that the checks without deadlines are not slowed by the fuller cores. No log of a whole run was at hand. Record the real times after the next one.

The directories in memory are for steadiness more than speed: one stall of the shared disk can fail a test that submits once ([2290](2290-leads-and-a-review-of-the-fixes-from-2100-on.md)). A committee takes about 400 MB there.
Only named modules move, and no test with `disk`, `power`, `archive` or `custody` in its name, because inodes, birth times and free space behave differently on tmpfs.

The runner also names each failed test at once, and keeps `times.txt` up to date. A failure used to show only when its whole check had ended, up to 18 minutes later.

## Not done

- **Three members to a core** would shorten `system`, but in the model `servers` is then the longest check anyway.
- **More tests to a core in `servers`.** Many of them have short real deadlines, and we did not measure them crowded. Their cure is simulated time.
- **Ten cores for `servers`** made the model slower, at 1,380 s, because two long checks of the SDKs then start late.
- The wallets' tests on a changed network and on Ethereum (`sdk/test-on.sh`) keep a core for each member, as they were not tried crowded.
