# 230: A leader starved one member

**How it showed.** The attackers sign no header, so every certificate needs every honest member. Under `busy-checker` there was none for 9 s, and under `dripped-qcs` latency rose to 2.9 s.
Blocks went on committing, so nobody blamed the leader.

**Causes.** A member stepped in for a verdict only when it had nothing else to check (K3), and the leader gave it false blocks without end. And any new QC restarted the 100 ms after
which a member asks for a QC that it lacks (T1), so the leader showed it an old one every 92 ms.

**Fix.** Once a committed block's verdict is overdue, other blocks are checked one at a time, so the member steps in between them. And the wait for a QC ends only with one that is as high as was lacking.

**Tests.** `testing/sim/tests/progress/starving.rs`. Its first two fail without the fix.

**Cost.** While a verdict is overdue, a member's checks of new blocks do not run in parallel.

**What failed.** We first made a committed block's certificate due work (T4), which would cover every way to starve a member. But attackers can delay certificates under any leader, with
bursts of signatures and no verdicts, and they deposed 7 honest leaders of 31 in 10 s. A longer allowance cured that run, but D ≥ T would then rest on the speed of checks. So that rule is left out,
and the third test guards against it.
