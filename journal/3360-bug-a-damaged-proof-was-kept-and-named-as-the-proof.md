# 3360. Bug: a damaged proof was kept, and named as the proof

**Found by** an independent tester. `pay`, `submit --lines` and `receipt DIRECTORY` do not sync their proofs. After one had lost its last page, a second run exited with 0 and named it. If it was cut before the id, every run failed.

**Cause.** Any old file that had the id somewhere in it was kept.

**Fix.** An old file stays only if it verifies, and gives the same position. An intact one of another transaction is still an error. Any other is replaced, and a copy is kept, as it may be evidence. That also covers a `.lktx` with a damaged signature, and a pre-confirmation that a restart has dropped.

**Test.** `a_damaged_proof_is_written_again`.

**Cost.** A second run verifies each old file whose bytes differ from the new ones, and each old receipt.
