# 3323. Bug: one dropped confirmation kept `settle` from proving the kept ones

**Found by** an independent tester.

**Seen.** A restart kept nine of ten files, and dropped the first. `larkspur settle DIRECTORY` exited with 6, wrote no proof, and named no file.

**Cause.** The client returned at the first contradiction, and left all later heights unasked.

**Fix.** `settle_each` hands each contradiction of one pre-confirmation to its caller, and goes on. `settle` and `receipt` write every proof, list each contradicted file with its evidence, and exit with 6. A contradiction still ends `--wait`, so that a fork is reported at once. `settle_into` goes on too, and then returns the first contradiction.

**Left.** `reconcile`, `pay DIRECTORY` and the bulk `settle` of the SDKs still stop at the first.

**Cost.** Each run writes a file of evidence for each dropped pre-confirmation.

**Tests.** `settle_proves_the_kept_confirmations_after_a_dropped_one`, and `holders_learn_what_is_dropped_before_the_new_members_start`.
