# 3210. Bug: a follower proved nothing from before the ledger's key was retired

**Found by** an independent tester, in the fix of [3203](3203-bug-nodes-believed-a-retired-key-at-the-ledgers-url.md). No release had it.

**How it showed.** After one replacement of the ledger's key, a client that named a healthy follower as the ledger's URL got `catching_up` for every payment that had settled earlier. Waits never ended.

**Cause.** A follower proves a header by the round that first settled it, with the signature that it first got. Clients now take no answer under a retired key.

**Fix.** If that round's key is retired, the follower extends the header's path to its newest round. Each missing node of the tree follows from the path of that node's last leaf, which one stored round gives.
Fetching the old round's new signature from the ledger would have been shorter, but a follower must also serve while the ledger is down.

**Cost.** Such an answer reads up to one more round for each level of the tree. If one of those is lost, it gives the old proof as before. A follower of 0.3.0 must be upgraded before it can give a new client those proofs.

**Tests.** `every_later_round_proves_every_header`, and `the_ledger_moves_to_ml_dsa_under_load_and_all_who_have_the_first_file_follow`, which had asked a follower only about later payments.
