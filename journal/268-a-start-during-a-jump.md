# Members that started during a jump of all clocks ended the others' doubt

**How it showed.** An independent tester set all four clocks an hour ahead for 4 s, and restarted two members meanwhile. Log time followed, in spite of [261](261-a-quorums-clocks-jumped-ahead.md).

**Cause.** A starting member sees no jump, so it reported its clock, and f+1 such reports end a doubt.

**Fix.** T5. A starting member reports no time until log time or f+1 others confirm its clock, or for 30 s. It still goes by that clock itself, so a committee starts as fast as before after an outage.
Silence moves nobody's time, so f members gain nothing.

**Not chosen.** Doubting a clock that is ahead of 2f others. Peers can ask before the member has heard them, and fewer than a quorum could then move a right clock.

**Cost.** In a `Time` message, 1 now stands for no time. Members that start during a jump are out of step with the others until it ends.

**What is left.** A quorum that starts during a jump, also with f Byzantine members among it, still moves log time. A member with an empty log reports its clock at once.

**Test.** `a_starting_member_marks_its_time_until_its_clock_is_confirmed_or_has_lasted`, as it is called since [journal 444](444-unconfirmed-times-can-only-put-a-clock-back.md).

**What an attack found.** After an outage of all four members, one clock 6 s ahead and one 6 s behind now stall the committee for 30 s, as nobody reports a time. We kept the fix, since the old stall lasted an hour. It is a known issue.
