# 1267. Bug: a forced slot was given as a payment's position

**Found by** the review in [1160](1160-a-trial-from-the-documents-alone.md).

**Seen.** Somebody forced a payment that was already sequenced. A till that followed the guide printed "settled at 231:0", and the payment settled at 224:0.

**Cause.** `Paid.position` had one type for an exact position and for a forced proof's upper bound. Only a comment told them apart, and all three guides ignored it.

**Fix.** A bound has its own type, which prints as "231:0 or earlier" and equals no position. A ledger-only transaction's slot stays exact, as no member may sequence it.
The guides' programs now wait for the settlement proof, and so does the Rust guide's `position`.

**Rejected.** A flag beside the position. A program that ignores it goes on printing what is false, and that is every program written so far.
Receipts, forced proofs and inclusions keep a plain position, as their own type or stage says what it is.

**Tests.** `a_forced_proof_gives_an_exact_position_only_to_a_ledger_only_payment`, and "a forced proof gives only a bound on a payment that members may sequence" in Python and TypeScript.

**Cost.** A program that does more with a payment's position than print it must now handle the bound.
