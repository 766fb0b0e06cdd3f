# A member that woke from a suspension answered from its old log

**How it showed.** By reading, and the API's page admitted it: for up to 2.5 s after its machine woke, a member could say `not_found` of what had long been certified.

**Cause.** Freshness (R7) was timed by `Instant`, which on Linux stops during a suspension.

**Fix.** The replica's steady clock, and the deadlines in its status, are now `CLOCK_BOOTTIME` (`member/src/uptime.rs`). A suspension then looks like any other pause.
Followers needed no change: they compare log time with the wall clock, which goes on.

**Test.** `a_member_that_wakes_from_a_suspension_knows_that_its_log_is_old`. It moves that clock alone. No real machine was suspended.

**What is left.** A hypervisor can stop all of a guest's clocks. The guest then has nothing to go by until it hears from a peer, so only a round trip to a quorum for every look-up could help.

**Cost.** None.
