# 1712. A round that was lost with a chunk stopped pruning

**Found by** the authors of earlier fixes ([1253](1253-what-the-fixes-to-archives-and-copies-left-open.md)). 

**Cause.** A round's object lists the digests of the headers that it settles, and those came only from `headers/`.

**Fix.** The round is written with the tree up to the lost headers as its `before`, and lists only later ones. That tree comes from a checkpoint, or from the next round. The format is unchanged.
Taking the headers from the ledger was rejected: it serves pruned ones from the same archive, and a contract has none.

**Test.** `a_round_that_is_lost_with_a_chunk_that_it_settles_holds_up_no_pruning`.

**Cost.** `verify` reports such a round until it is copied from another archive.
