# 1881. Bug: a later committee file could not finish an earlier payment

**Found by** an independent tester ([1414](1414-bug-a-newer-committee-file-made-a-wallet-forget.md)). A wallet said unknown for ever of a payment that had settled before the pinned epoch, and `status`, `fate` and `receipt` failed.

**Cause.** A settlement proof was refused unless the verifier had the committee of its header's epoch. But it rests on the ledger alone, whose key or contract never changes. The committee gave only the limit on a segment, and that never falls.

**Fix.** A settled header of an earlier epoch is checked against the pinned committee, in all three SDKs. Receipts already were. A pre-confirmation still needs its own epoch's.

**Tests.** `a_later_committee_file_cannot_finish_an_earlier_payment`, and the settlement proof "from before the pinned epoch" in the shared vectors. The system test of three changes now requires those three commands to succeed.

**Cost.** None.
