# 312: A flood ran out before its test was done

**How it showed.** In two runs of the tests on a very busy machine, `a_heavy_client_does_not_starve_a_light_one` gave up waiting until a light client was served.

**Cause.** The test was wrong, and the light client was being served all along. The test ends once the heavy client has had 100,000 transactions confirmed, and has offered ten times what was confirmed.
That client has only 300,000. Members on one core confirm 30,000 to 40,000 a second, so it must be refused over 300,000 times a second, and whether it is depends on the scheduler.
In the runs that hung, all 300,000 were confirmed after 1.1 to 2.3 million refusals. The flood then fell silent, and the condition could never hold.

No recent change is the cause. Version 7351ada, before journals 244, 248 and 250, hung in the same way in two runs of seven.
Confining the whole test to one or two cores does not show it, as that slows the members too. Lowering the priority of the test's own threads does.

**Fix.** The test now brings about the overload that it needs. While a heavy client that has had its 100,000 is short of eleven times, the members that are not flooded are paused for 100 ms in every 125.
The pool, the condition, the deadline and every assertion are the same. The light client must also get through those pauses. The test that floods all four members has nobody to pause, and is as it was.

**Figures.** With the test's threads at `nice` 8, two runs of three hung before. Now all twelve passed, three each at `nice` 0, 4, 8 and 12, with at most 169,000 confirmed when the condition held.

**What failed.** A flood that took much less CPU moved the limit to the member's gateway, and still offered only 10 to 14 times what was confirmed. Members at `nice` 10 stalled on a busy machine.
