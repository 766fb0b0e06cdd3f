# 1404. Bug: one server that was behind made a true proof false

**Found by** an independent tester of entry 1276. With the members down, and a ledger that had missed a change, `status`, `upgrade` and `receipt` exited with 3 for a true pre-confirmation.

**Cause.** Any answer to the request for closing proofs counted as "there are no more". So did a false closing proof from one server.

**Fix.** `Client::learn_epoch` succeeds only if it has reached the epoch, or a quorum of the newest committee has answered without it. It goes on to the members that it learns of. Otherwise it fails as `unreachable`, which `status --wait` and `receipt --wait` outlast. The commands no longer have a rule of their own.
Python and TypeScript say `wrong_epoch`, which is documented as saying nothing against a proof.

**Tests.** `one_server_that_is_behind_makes_no_true_proof_false`, and `a_proof_of_a_later_epoch_is_false_once_a_quorum_says_that_there_is_none` for the other side.

**Cost.** A refresh that learns of a new committee asks a second time. While no quorum answers, a forged epoch gives exit code 1 in place of 3.
