# 1923. Bug: a restarted ledger confirmed a short jump of a shared clock

**Found by** an independent tester. It is a regression of [1618](1618-bug-members-had-no-second-opinion-on-a-jump.md).

**Seen.** A shared time source was an hour fast for 6 s, and the ledger restarted meanwhile. Log time followed, and everything was refused with `clock_ahead` long after.

**Cause.** Members believed any jump that landed on the ledger's time. A ledger tells no time after a jump, but a new process has seen none.

**Fix.** The ledger confirms a jump only if the member's clock was unconfirmed since its start, or over 10 s behind log time (T5). So it has no say over a clock by which the committee was running.
The tester suggested that the ledger keep quiet while it doubts its clock. That would miss a boot of its machine during a jump of under 30 minutes, which it takes for an outage.

**Test.** `the_ledger_does_not_confirm_a_jump_of_a_clock_that_agreed_with_log_time`. The tester's script passes.

**Cost.** A member's clock that resumes at log time after an outage, and is then put right, is doubted for 30 s again, as in 0.2.0.
