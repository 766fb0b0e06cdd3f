# 3206. Bug: a restored ledger never started with its present key

**Found by** an independent tester.

**How it showed.** The ledger was restored from a backup that was two ML-DSA keys old. Every start said that the committee does not accept the key, and advised a restore. The old keys had been erased, as the manual says.

**Cause.** A signature carries only one succession between ML-DSA keys. The start demanded that the backup's committee could verify the key, and the closing proofs that would let it come only to a running ledger.
Witnesses' rounds would have been refused next, for the same reason.

**Fix.** The key file has every succession. The ledger now adds those to its first committee, which passes them on to each successor, so every check of its own signatures knows them with no change.

The old check also caught an operator who makes several keys and retires none, so that nobody can follow. The ledger cannot tell that from an old copy until members call. So it starts with a warning, and stops if the key is still out of reach once it has heard a quorum and caught up.
Marking the directories as an old copy at such a start was the other choice. One wrong flag would then have stopped forcing until a quorum calls, even with the right key.

**Cost.** That mistake is reported some seconds later, and not at all while no quorum calls. Clients cannot verify what is signed meanwhile.

**Tests.** `a_copy_from_before_more_keys_than_a_signature_carries_catches_up_with_the_present_key`, `it_stops_once_a_quorum_has_shown_that_nobody_can_follow_its_key`.
