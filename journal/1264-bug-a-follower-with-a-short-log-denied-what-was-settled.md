# 1264. Bug: a follower with a short log denied what was settled

**Found by** an independent tester.

**Seen.** A follower started on a copy of a running one's directory, or with the end of its log cut off. Until it had fetched the log again, it said `not_found` of a payment that it had proved before.

**Cause.** A new round is shown only once the log reaches it. A stored round was shown at a start without that check, and made the follower count as level with the ledger.

**Fix.** A start passes over the stored rounds that settle more than the log has. They are then fetched and checked again, like new ones.

**Rejected.** To keep showing the round, and only hold back denials. Feeds would still have called the missing batches `pruned`.

**Test.** `it_shows_no_stored_round_that_settles_more_than_its_log_has`.

**Cost.** After such a start, proofs from those rounds need the ledger to be up once.
