# 291. A follower denied what it had served before a restart

**How it showed.** An independent tester restarted a follower on a copy under 2.5 s old. It said `not_found` of a payment that it had served, 5 times of 5.

**Cause.** It was in sync by log time alone, before it had heard from any source.

**Fix.** It is `catching_up` until it has a batch whose log time is after its own start. Like the rule of 2.5 s, that is only as exact as the clocks.

**Test.** `it_denies_nothing_until_it_has_a_batch_from_after_its_start`.

**Cost.** On an idle network a follower is ready up to a second later.

**What failed.** The first version noted its start by the wall clock. Another tester started a follower an hour ahead and then corrected it, and it stayed `catching_up`. It now goes by how long it has run.
