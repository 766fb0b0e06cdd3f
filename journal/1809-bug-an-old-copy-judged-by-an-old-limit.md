# 1809. Bug: an old copy called a settled payment `oversized`

**Found by** an independent tester, with directories from before a plan that raised `max_payload_bytes`.

**Cause.** Forcing checked the size before it waited for witnesses and the catch-up. Members had the same mistake in 1603.

**Fix.** A transaction that seems too large waits for those, and is then judged again. The limit never falls, so nothing else needs to.

**Test.** `old_copies_judge_no_size_before_they_have_the_batch_that_raised_the_limit`.

**Cost.** After a start, `oversized` comes as late as a receipt would.
