# 331. One slow probe stopped posting for many short rounds

**How it showed.** It was a known issue. After a probe of 2 s, each of 31 members paused for up to 62 s, whatever the round's length.

**Cause.** The pause of [259](259-probes-filled-the-ledgers-link.md) was sized for a link that stays narrow.

**Fix.** It is at most a round, or as long as the member's probes have been slow (G15). So on a link that stays narrow it about doubles with each wave of probes, up to its old length.

**What is left.** After a long spell the pause is long too. A member learns that the link has recovered only by a probe, and probes are what fills a narrow link. With rounds of a minute we left the pause as it was measured.

**Cost.** With short rounds, a narrow link sees a few more waves of probes. An independent tester measured that: 10 members on 5 Mbit/s took 115 to 185 s for a backlog, where they had taken 40 to 75.
The waves stayed together, so the limit is now four times as long as the probes have been slow (`the_first_probe_that_is_slower_than_a_short_round_spreads_the_members_out`). Three runs then took 45, 100 and 135 s, so some of the cost may remain.
The tester also found an older fault, for which no fix has been tried: `known_issue_probes_time_out_together_on_a_very_narrow_link`. A probe that has failed could be halved.

**Test.** `a_slow_probe_delays_posting_by_a_short_round_at_most`.
