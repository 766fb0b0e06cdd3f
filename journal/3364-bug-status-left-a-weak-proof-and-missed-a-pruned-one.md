# 3364. Bug: `status` left a weak proof, and missed a pruned one

**Found by** a review.

**An interrupted `status --wait --out final.lksp`** left a pre-confirmation under that name. With `--wait` it now writes only the final proof. The first can always be fetched again. `force --wait` still saves its receipt at once, as that is a promise which its holder needs.

**On a ledger that prunes**, `status FILE.lktx` said only `certified` of a settled transaction, and `receipt --wait` said `pruned` of a dead one. Both now search the log, as `fate` does.

**Tests.** `an_interrupted_wait_leaves_no_weaker_proof_under_the_final_ones_name`, and two more checks in `the_ledger_prunes_by_the_archive_and_is_restored_from_it_with_any_backup_or_none`.

**Cost.** `status` of a transaction's file makes one more call to the ledger.
