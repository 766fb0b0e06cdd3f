# 1276. Bug: a failed request made a true proof false

**Found by** an independent tester.

**Seen.** After a change of epoch, a follower died just after serving a proof. `fate --wait` said that the proof was false, and exited with 3.

**Cause.** The Rust client dropped the failure of its request for closing proofs, and verified with the old committee.

**Fix.** That failure is now `unreachable`, which the waits outlast. The same goes for a member's proof and the caller's own, and for the files given to `status`, `fate`, `receipt` and `upgrade`. By reading, Python and TypeScript already turn a server's unverifiable answer into a refusal that is tried again.

**Tests.** `a_ledger_that_fails_after_showing_a_later_epoch_has_shown_no_false_proof` and `a_later_epochs_proof_is_not_called_false_because_no_server_answers`.

**Cost.** None that we know.
