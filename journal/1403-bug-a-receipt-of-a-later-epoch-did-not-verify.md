# 1403. Bug: a receipt of a later epoch did not verify

**Found by** a fault run in entry 1170, where `verify` refused 18 of 20 true receipts.

**Cause.** It checked the settled header against the committee of its epoch, and a receipt holds no closing proofs.

**Fix.** We first meant to put them in the receipt. But a receipt has no certificate: the ledger's round proves the header, and the ledger's key or contract never changes. The epoch's committee added only a bound on the segment's length.
So `verify` applies that bound if it knows the epoch, and otherwise does without. The receipts that 0.2.0 wrote now verify too, by the committee file of any epoch.

**Test.** `a_receipt_of_a_later_epoch_verifies_by_the_first_committee_file`, on a new receipt and one of 0.2.0.

**Cost.** None in format. A receipt of an unknown epoch trusts the ledger that the header is well formed, as it already does for the position.
