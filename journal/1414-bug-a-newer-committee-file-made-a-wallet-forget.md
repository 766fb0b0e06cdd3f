# 1414. Bug: a newer committee file made a wallet forget

**Found by** [the audit of the pinned committee](1415-audit-of-the-pinned-committee.md). A program that ships with a later epoch's file could not check the proofs that its wallet had saved before, so paid became unknown for good.

**Cause.** Closing proofs lead only forward.

**Fix.** A wallet saves its pinned file as `epoch.E.json` before its first proof, and checks a proof from before the present one by that. It trusts the file for nothing but its own proofs.

**Tests.** `a_wallet_knows_what_it_paid_before_a_newer_committee_file_was_pinned`, and the vector "a proof from before the pinned epoch".

**Cost.** One more file, and one sync in each process that pays. A directory that only 0.2.0 has paid from lacks it: copy the old committee file there under that name.

An independent tester found the same, and that `status`, `fate` and `receipt` called the ledger's proof of an earlier epoch false. They now exit with 1, and say to use the first file. `after_three_changes_no_first_member_remains_and_every_payment_has_been_confirmed` checks that.
A payment that was still unfinished when the later file was pinned also needs the earlier one.
