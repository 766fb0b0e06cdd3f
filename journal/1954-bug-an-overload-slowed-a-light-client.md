# 1954. An overload slowed a light client

**Found by** runs on 31 machines, and shown by two expected failures in the simulator. All figures here are the simulator's, in ms.

**Causes and fixes.** None applies under a high load (E7), so those loads run as before.

| cause | fix |
|---|---|
| Members made spare checks until a quorum's queue had stood for 200 ms, which halved their capacity just as a flood came. | A member leaves them out while its own checks queue. |
| Every idle lane could send a block at once. | It begins with half of one. With 28 members or more, it had no more than that anyway. |
| Members take turns to check one busy lane, so each was idle now and then, and its least reading showed no queue. | A check that took over 45 ms counts as a queue until the next one ends. |
| Pacing limited only what waited for a bundle. A full bundle leaves at once, so above 30,000 a second a lane was not paced at all. | In a busy committee a full bundle counts until its time has passed, and that time includes the queue. |

With the queue in sight, the window fell to its floor, and the rate to 61,000 a second. So that floor may now be three blocks, where it was two.

| | before | after |
|---|---|---|
| A sudden overload: the light client's longest wait, 4 seeds | 1,135 to 1,178 | 651 to 765 |
| The same, with only the first fix | | 780 to 918 |
| A flood of one member: its median | 277 to 312 (3 seeds) | 247 to 290 (20 seeds) |
| The same: confirmed a second | 71,000 to 84,000 | at least 65,000, and 73,000 at the median |

**What failed**, for the flood of one member: the first fix alone gave 292 to 320, pacing alone 277 to 293, and the two together 294 to 339. Counting slow checks without pacing let the rate fall to 58,000.
Pacing a committee that has no queue slowed a cold jump of one lane to 150,000 a second, to a median of 415.

**Tests.** `a_sudden_overload_makes_a_light_client_wait_over_a_second` and `a_flood_of_one_member_can_raise_a_light_clients_median_over_300_ms`, which were the expected failures.

**Cost.** That cold jump has a median of 257, against about 235 with a full block at once. A flooded lane carries a few percent less.
Two other expected failures now show on other seeds.

**The second fix is undone**, by `protocol: let an idle lane begin with a whole block again`. With it, seed 5500000124 of a campaign missed the liveness bound, with 4,500 ms against 4,484. The figures above were taken with it, and both tests pass without it.
That seed has a timeout of 150 ms on links of 100 Mbit/s, which is a known issue, so the fix may only have moved that bug to another seed. The 1,500 seeds from 5500000300 had four failures before the fixes from 1800 on (those that end in 0472, 0598, 0891 and 1217), and four with all of them (0472, 0891, 1217 and 1458).
In that seed one member stays 20 to 30 batches behind, which is too few for its peers to withhold bundles (R11), so it gets much twice. We tried to start R11 once such a lag has lasted, in `protocol: try withholding bundles from a member that stays a little behind`. With five waits from 0.2 to 3 s, the seed still failed.

**Not shown.** The run on 31 machines, with a median of 331 beside 400,000 a second, was under a high load for most of its time. We have not repeated it, and do not expect these fixes to change it.
