# 491: A test ended before its attack arrived

**How it showed.** In a run of CI at a load average of 100, `a_member_that_sends_junk_loses_its_link_and_gets_no_other` counted no violation, where it expects one. With twelve copies on three cores, 3 of 12 failed in that way.

**Cause.** The test was wrong. It reads the counters when its 4 s of load end, and takes it that the attacker has by then made and delivered a message of 16 MiB, and that the members have decoded it. Short of CPU, that takes longer.

**Fix.** It runs for 12 s, like the other floods. Its assertions are the same: exactly one violation, and under 24 MiB received, of an attack that is now three times as long. An independent review accepted it.

**What is left.** With twelve copies on three busy cores, one of 12 still counted none, in a run whose median latency was 4.6 s. We inferred the cause from the load, and did not trace the message.

**Cost.** It no longer shows that a ban comes within 4 s of the load's start, which nothing promises.
