# 1401. Bug: after a change of committee, a restarted wallet forgot what it had paid

**Found by** an independent tester. A new process with the first committee file said unknown of a paid key, if the network was out of reach or had pruned the payment.

**Cause.** The directory had the pre-confirmation, and not the closing proofs that lead to its epoch. A proof that could not be checked was ignored like a damaged one.

**Fix.** Before it writes a proof, a wallet writes each closing proof that it knows as `epoch.E.lkcp`. Before it checks one, it learns those files. A damaged file is followed by a numbered copy, as a proof is.
A directory of 0.2.0 has none, so the wallet fetches them once, which needs no server to remember the payment.

**Tests.** `an_offline_wallet_knows_what_it_paid_after_a_change_of_committee`, `a_wallet_of_0_2_0_fetches_closing_proofs_once_and_then_needs_no_network`, and the wallets' vectors in all three SDKs.

**Cost.** One file for each epoch, one sync of the directory for each in every process that knows it already, and one failed read for each proof.

**Rejected.** To append the closing proofs to the proof's file, which 0.2.0 and `larkspur verify` could not read. One file with all of them would be written again in each epoch.
