# 250: The window followed the rate down

**How it showed.** The review of overload and ports took f of ten members down, and paused one survivor for 110 ms in every 200. After an overload of a second, the simulated committee confirmed 21,000 to 27,000 a second
of the 40,000 that it had carried before. That probably explains the 45,000 a second of [journal 183](183-measure-faults-overload-and-attacks.md).

**Cause.** Such a member shows a queue at any load. The window narrowed to drain it, the rate fell, and the next window was worked out from that rate. The only floor was half a block.

**Fix.** The window does not narrow below 250 ms of the best rate that the committee has shown, up to two blocks, which carry the peak load at a delay of 350 ms.
A queue of over 250 ms forgets that rate, as the capacity may then have fallen. The rate is of certified batches, so Byzantine members cannot make one up.

**Tests.** `a_queue_that_less_load_does_not_drain_cannot_starve_the_peak_load`, which had 16,000 a second without the fix, and `the_floor_follows_a_committee_that_has_become_much_slower`.
Other fixes had already raised the worst second of the first reproduction to 46,000. With this one it is 72,000. Real machines were not measured again.

**Cost.** A committee that loses some of its capacity during an overload can keep a queue of up to 250 ms, and not 30.

**What failed.** A fixed floor of two blocks gives a committee that can certify only 20,000 a second a latency of 700 ms.
