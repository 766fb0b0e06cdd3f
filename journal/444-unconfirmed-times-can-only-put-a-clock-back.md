# 444: Unconfirmed times can only put a clock back

**How it showed.** Two known issues stalled a committee for 30 s after an outage. [Journal 402](402-unconfirmed-times-count-towards-a-quorum.md) undid a fix of both, and left two variants to try. We ran each against an attacker in the simulator.

**Rule 1 alone failed.** If unconfirmed times count towards the quorum that overrules a clock, then members that start ahead *in turn* add up, since an answer is believed for 10 s.
With one clock that was ahead throughout, two short starts moved log time by an hour. It held before. Test: `unconfirmed_times_from_starts_in_turn_do_not_move_log_time`.

**Rule 2, ended at the first fresh commit, failed.** It passed the second known issue, and the tester's case of journal 402. But a jump of 5 s then moved log time by an hour if it came just after an outage.
Test: `a_slow_clock_that_jumps_ahead_after_an_outage_does_not_move_log_time`.
No other rule can do better. In that run the three live members see just what they would see after a true outage of an hour, with the slow clock then put right. The two runs differ only when the jump ends.
So a member that resumes after x seconds in one lets a jump of x seconds move log time in the other. A rule for short outages alone would pass the test, and would leave the bug for the rest.
`known_issue_a_clock_that_is_put_right_after_an_outage_is_doubted_for_30_s` stays.

**Fix, of the first.** T5. A starting member reports its time, marked as unconfirmed. Such times count only towards a quorum that is *behind* a clock, and do not displace their sender's last confirmed one.
The clocks that are ahead are put back, which makes a quorum that commits. Log time then confirms the others, and they put the slow clocks forward as before.

**Why log time can be moved no further.** Given the same confirmed answers and log, a member goes by a time that is no later than before, and doubts and reports the same: the new answers can only lower the bound above its clock.
So a block still needs a quorum whose times, by the old rule, were at most 2 s behind it. While at most f members lie or have wrong clocks, each quorum has a right clock, so no right clock is put back.
`unconfirmed_times_never_put_a_time_forward_or_change_what_a_member_reports` compares a member with a twin that hears no unconfirmed answers, over 2,000 random histories.

**What it changes for the worse.** A quorum that starts with clocks which are all far ahead, but by different amounts, used to stall for 30 s before log time followed the least of them. It can now follow at once,
as it always did if they agreed. Any fix has that effect, as members cannot tell that run from the one that was fixed.

**Test.** `two_wrong_clocks_of_four_do_not_stall_a_committee_after_an_outage` was the known issue. The simulator's liar clears the mark, so its times count as they did.

**Cost.** Version 9 of the protocol. In a `Time` message, the top bit marks an unconfirmed time, and 1 no longer stands for none.
