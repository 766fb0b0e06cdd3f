# 3355. Bug: a file's name chose what `verify` checked

**Found by** a review. A customer who named a file `.lkev` or `.lkcp` got exit code 0 for valid evidence or closing proofs, which show no payment. With `.lkap` they got 7.

**Cause.** [The earlier fix](1409-bug-verify-passed-a-closing-proof-as-a-receipt.md) took the choice from the file's bytes, and gave it to its extension, which the same person picks.

**Fix.** `--kind` is `payment` unless it is given. All files of one call are then of one kind, so the rule against mixing them is gone.

**Tests.** `a_closing_proof_passes_for_no_payment_and_is_valid_only_if_it_was_checked` and `verify_checks_every_file_and_succeeds_only_if_each_proves_something`.

**Cost.** Whoever verifies evidence, an absence proof or closing proofs must pass `--kind`. The error names the value.
