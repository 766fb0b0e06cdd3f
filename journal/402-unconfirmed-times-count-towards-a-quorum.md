# 402: Unconfirmed times counted towards a quorum, and that was undone

**This fix failed, and both known issues are open again.** An independent tester showed that one clock which had been 15 s slow since its start let a jump of 5 s move log time by an hour,
so that every transaction was `expired`. That is worse than a stall of 30 s. With seven members it took only two honest ones with wrong clocks, so the bound below is false:
the slow member reported the jumped time as confirmed. Left to try: rule 1 alone; or ending rule 2 at a member's first fresh commit, and passing on as unconfirmed what only unconfirmed times have shown.
[Journal 444](444-unconfirmed-times-can-only-put-a-clock-back.md) tried those, and fixed the first issue in another way.
The rest describes the commit "protocol: let unconfirmed times overrule a wrong clock after an outage", whose tests went with it.

**How it showed.** Two known issues stalled a committee for 30 s after an outage. An attack on [journal 268](268-a-start-during-a-jump.md) had one clock 6 s ahead and one 6 s behind.
[A campaign](355-a-campaign-for-the-newest-attacks.md) had a clock that was ten hours slow at the start and was then put right, with f other members down.

**Cause.** A starting member reported no time until its clock was confirmed, and after an outage nothing confirms any. That silence was meant to keep f+1 starting members from ending a doubt. It also kept a quorum from overruling a wrong clock.

**Fix.** T5. A starting member now reports its time, and marks it as unconfirmed.

1. Such times count towards the quorum that overrules a clock. Their members go by them, so that quorum could already move log time. A member that doubts a jump still reports the old time.
2. They end no doubt, except at a member whose believed clock has been over 10 s behind log time ever since its start. That member has never had a time that it could vote by.

**What an attacker gets.** A jump of a quorum's clocks alone is doubted as before, since all of them report the old time. Rule 2 takes f+1 others, so an honest member that started during the jump.
It then adds to the jump's side only members that were themselves started with a clock far behind the log. So log time follows a short jump only if every honest member of a quorum *started* with a clock that was
ahead, or behind the log. Before, all of them had to start ahead.

**What is left.** A clock that was slow by less than the outage is not behind the log. Its member sees a plausible time, a jump, and f+1 others that started at the new time. That is just what it sees in journal 268, where it must doubt.
Test: `known_issue_a_clock_that_was_slow_by_less_than_an_outage_is_doubted_for_30_s`.

**Tests.** `two_wrong_clocks_of_four_do_not_stall_a_committee_after_an_outage` and `a_clock_that_is_put_right_after_an_outage_is_believed_at_once` were the known issues. Against the new rules:
`the_committee_confirms_again_after_two_members_started_during_a_jump_of_all_clocks`, `it_takes_a_quorum_of_unconfirmed_times_to_move_a_clock` and `unconfirmed_times_end_a_doubt_only_if_the_clock_has_always_been_behind_the_log`.

**Cost.** In a `Time` message, the top bit now marks an unconfirmed time, and 1 no longer stands for none.
