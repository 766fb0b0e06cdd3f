# 1843. `verify --to` missed rounds beyond an old `head`

**Found by** an independent tester. A copy that lacked round 8 of 16, or its last ten, passed the check that the manual advises before an original is deleted.

**Cause.** With `--to`, the first missing round beyond the head's counted as the archive's end.

**Fix.** It always searches for the last round. If `--to` lies beyond the head, every round that the range absorbs must be there.

Requiring those rounds whatever the head says failed: the archive that 0.2.0 wrote for our tests was stopped before its round 16, as any writer may be, and must still verify.

**Test.** `an_old_head_hides_no_missing_round_of_a_given_range`.

**Cost.** Over 30 more probes. Without `--to`, a copy that lacks only its last rounds and has an old `head` still passes, as a running archive looks the same while the ledger is down.
