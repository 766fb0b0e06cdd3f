# 500: A check gave up on a ledger that was starting

**How it showed.** CI found it. `hosts_play_one_schedule_without_talking_and_a_skipped_fault_is_noticed` failed now and then. The one output that we have says
"could not read the ledger", as the connection was refused. With every sync delayed by 20 to 200 ms on a busy machine, five of eight copies of that run failed so.

**Cause.** The schedule restarts the ledger 5.5 s before the load ends. A start makes 58 syncs and reads two log files of 32 MiB, which takes longer than that when disks and cores are busy.
`larkspur check`, and so `host load`, waited a minute for a ledger that settles nothing, but failed at once if it did not listen yet. Any schedule whose last fault hits the ledger could end so.

**Fix.** While it waits for settlement, the checker gives a ledger that it cannot reach the same minute. The test is unchanged, and so is every judgement of the record. Eight of eight runs then passed, with syncs of up to 300 ms more.

**Test.** `a_check_waits_for_a_ledger_that_is_still_starting`, which failed before.

**Cost.** A check that is given a ledger which is down for good says so after a minute, and not at once.

**A regression, fixed.** An independent tester found that the outage then counted towards the minute for settlement, so that a healthy run could end with "P2 settled". It no longer counts:
`a_check_does_not_count_an_outage_of_the_ledger_against_the_members` failed before.
At a reviewer's request only the time in which the ledger cannot be reached is left out, and not that of its slow answers.
