# 332. A clock that was ahead at a start gave a false `expired`, though the members were up

**How it showed.** It was part of a known issue. An error of under half an hour was believed at once. With a larger one, every honest transaction was `expired` for as long as the clock was wrong.

**Cause.** A start took the jump for an outage, and only the log's time could contradict it. That is old after a true outage too, until the backlog is posted.

**Fix.** Members' tokens carry their clocks. If a quorum's are all behind during the wait for witnesses, the ledger doubts its own, and judges expiries by theirs first (G25).

**Not chosen.** Letting the members overrule the wall clock. That would keep a sender from confirming it, but a Byzantine quorum could then stop forcing after any outage.

**What is left.** Both known issues of the clock stay, and the specification now has [the argument](../docs/spec/ledger.md#what-one-clock-cannot-show). It also says why
[a ledger that keeps restarting](../docs/spec/ledger.md#what-no-design-can-know) closes no round.

**Cost.** After an outage, a Byzantine quorum can have the ledger force what expired during that outage, and say that it is not ready, until a sender confirms the wall clock. It could already keep it from being ready after one of half an hour.

**Tests.** `members_correct_a_clock_that_is_ahead_at_a_start`, `members_that_tell_an_old_time_do_not_stop_forcing`, and `at_a_start_only_a_quorum_of_members_tells_the_ledger_that_its_clock_is_ahead`.
