# 561: One source does not save a feed from bursts on a narrow link

**How it showed.** An independent tester limited a feed's only source to 1 Mbit/s, and sent bursts of ten batches of 200 KB. Python fell 136 s behind in three minutes with the link 45% full.
A follower kept up with that, though it abandoned nine batches of ten, and fell behind without bound at 70%. The README had advised one source for such links.

**Cause.** A burst earns almost no log time, so the feed times out in the middle of a batch and asks for it again. Python also took one URL for n members: it held the source to
the deadline for batches that "another" had proved, and doubled its limits only after f+1 timeouts.

**Fix.** Python counts distinct URLs, as TypeScript does. It now keeps up in the tester's run. Test: `test_a_feed_does_not_leave_its_only_source_for_being_ahead_of_itself`.

**What is left.** All three SDKs still hold an only source to the pace of log time. We considered two remedies and built neither. Leaving it only for silence would let it hold a Rust feed by
dripping batches, where the ledger now fills in. Keeping a doubled limit would make each later failure of the source cost up to 40 s.
The README's advice is corrected, and `known_issue_a_feed_of_one_source_abandons_batches_of_a_burst_on_a_narrow_link` shows the rest.

**A regression.** An independent tester saw a Python feed with one silent URL give up after 61 s, where `deadline_s` was 30. It looked at the deadline only after n attempts, whose limits now doubled each time.
With one source, it looks after each attempt, and doubling does not extend a wait beyond the deadline. An attempt still gets `silence_s`, so the feed can be late by that much.
Several sources still get a whole pass, or f silent members could end the feed. Test: `test_a_feed_gives_up_on_its_only_source_at_the_deadline`, which failed before.
