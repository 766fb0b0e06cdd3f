# 1263. Bug: a follower's rebuilt index denied settled transactions

**Found by** an independent tester.

**Seen.** After one flipped bit in a `.ids` file, the settlement port said `not_found` of 546 of 1,202 settled transactions. On Ethereum, `fate --own-follower` then allowed a replacement.

**Cause.** The follower took its index to have every id that expires within its retention. But batches are pruned by log time, their ids expire later, and a rebuild leaves them out (W12).
The bound came from a setting, so by the code a restart with a longer retention had the same effect.

**Fix.** The index answers only for the batches that are kept. The oldest one's checkpoint has the latest expiry in all before it, and an id that is not found and expires no later is `pruned`.

The audit of this port's denials found one more. The search for a forced transaction passed over a round whose file was missing, and then denied the transaction. It now reads the round before the first that it searches, which fails if that is missing.
The look-ups now return nothing in place of `not_found`. Only a `Level`, which shows that the follower was level with the ledger before it looked, makes that answer.

By reading, the others are right. A member, and a follower's main port, say `pruned` of every id that expired before the last absorbed round closed, and prune no batch with a later one. The ledger goes by its last pruned header and the greatest lifetime, which cannot fall.

**Rejected.** The ledger's bound. A follower's retention may be shorter than a lifetime, and new ids would then be `pruned`.

**Tests.** `a_rebuilt_index_denies_no_id_of_a_pruned_batch` and `it_does_not_deny_a_forced_transaction_whose_round_it_has_lost`.

**Cost.** The first denial after each pruning reads one batch. While that batch is damaged, no id is denied.
