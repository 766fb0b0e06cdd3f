# 405: A retry overwrote the evidence of a fork

**How it showed.** An independent tester put every disk back to an old copy, as a stand-in for any fork, and ran `submit --again HASH.lkpc`. It got another position, wrote that proof over
its own input, and exited with 0. `evidence` then found no conflict. `force --again` did the same to a receipt (D57, D13).

**Cause.** A file that is named after its transaction was taken to be replaceable. Two proofs of one transaction can differ in position, or in strength.

**Fix.** Such a file is never replaced by other bytes: the new one is `HASH-2.lkpc`. If `--again` was given a pre-confirmation, the answer is held against it first. Another position, or an earlier
forced slot, exits with 6 and saves both sides. The checkout's wallet had the same flaw, and now names a proof by its bytes.

A second tester then found the same gap in `fate FILE`, which exited with 0 at another position and with 7 for a confirmed transaction, and in `status` on the ledger's own proofs. One check now serves all four commands.

**Tests.** `no_command_accepts_an_answer_that_contradicts_its_file`. The retry in `twins_of_f_plus_one_members_really_fork_and_the_evidence_names_only_them`, and "a wallet keeps a proof that a later one contradicts".

**Cost.** A retry can leave a second file, as members collect different signatures. `--again` on a `.lktx` file has no proof to compare: it keeps both, and exits with 0.
