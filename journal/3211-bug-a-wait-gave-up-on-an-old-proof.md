# 3211. Bug: `status --wait` gave up on an old proof while the ledger restarted

**Found by** an independent tester, in the fix of [3204](3204-bug-the-online-check-took-a-retired-keys-forgery.md). No release had it.

**How it showed.** Given a true settlement proof under a retired key, the command failed at once as `unreachable` if the ledger was down.

**Cause.** Reading such a proof now needs the ledger, and the wait covered only the learning of the proof's epoch.

**Fix.** That wait also outlasts an outage in which the proof cannot be confirmed. It still ends if the ledger answers that it does not have the transaction.

**Cost.** With `--wait`, the file is checked twice.

**Test.** `the_ledger_moves_to_ml_dsa_under_load_and_all_who_have_the_first_file_follow`.
