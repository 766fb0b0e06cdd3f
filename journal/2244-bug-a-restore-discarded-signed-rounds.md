# 2244. Bug: a restore discarded signed rounds, and signed them again

**Found by** an independent tester.

**How it showed.** A backup's `rounds` was copied last, while the committee was silent, and was restored on a new machine. Rounds 3 and 4 were signed again, and transactions with forced proofs moved. With `forced` copied early, a slot was given twice, and the ledger said that it was ready.

**Cause.** The restore goes back to the last round that has all that it covers. It set the later rounds aside, and began a catch-up with no target.

**Fix.** Those rounds go to `unplaced` before they are cut off, and each start hands them to the catch-up as if a member had shown them. It closes them as before once their batches are posted again. If nobody has their transactions, it waits for `--disown-once`.

**Tests.** `a_torn_backup_keeps_its_signed_rounds_until_their_batches_are_posted_again` and `a_torn_backup_that_lacks_the_transactions_of_its_signed_rounds_needs_its_operator`.
Three older tests need a backup that lacks rounds which its batches name. They got that by an early `forced` alone, so their `rounds` is now early too. A review found that this weakened one of them, which now runs on both kinds of backup.

**Cost.** A restore that used to go on, wrongly, may now need its operator. `unplaced` has a new field, and no release has written that file.

**Not done.** A round that is only in a commit point, as `rounds` was copied before `batches/`, is still no target. Like any round that only a lost ledger had, it can be signed again if no member saw it.
