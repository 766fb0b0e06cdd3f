# 2280. Bug: a starved flooder failed its test

**Found by** CI, on a machine half as fast as usual: "flood-chatter never arrived". No promise was broken in that run.

**Cause.** The test requires that each flood meets a defence. With four members, a peer's bucket holds 72 MiB and gains 8.7 MB a second, so a flood of 12 s must keep up about 15 MB a second of its 33.
The test ran as many committees as there were cores for, but the runner started a second such test beside it. Six committees shared nine cores, and the flooder stayed within its budget.
With one committee on one core, members read 14 MB of chatter and throttled nobody. On three cores they read 65 MB, and throttled it seven times.

**Fix.** The package's tests run one at a time, and so do the four floods. No limit, load or assertion has changed.

**Test.** `a_flood_from_a_member_stops_nobody_and_fills_no_memory` now has nine cores for each flood in CI, where it had one and a half. On three cores that it shared with other tests, it still failed once in ten.

**Rejected:** to accept a flood that stayed within its budget. On a slow machine the test would then pass without reaching the defence.

**Cost.** The check takes about a minute longer.
