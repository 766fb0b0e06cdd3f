# 1422. Bug: a forged log could fill a client's memory

**Found by** a review, [the audit of bounds](1423-audit-of-bounds.md), in all three SDKs. Nobody has run it to exhaustion.

**Cause.** [The search of the log](1413-bug-a-fate-rested-on-a-servers-word.md) proved only its last batch, the first to reach the expiry. Until then it kept the id of every transaction that named the sender.
Whoever answers at the ledger's address could forge batches whose log time never gets there. A search outlasts its call, so no deadline freed those ids.

**Fix.** Before the number of ids reaches the next power of two, the search proves the batch that takes it there. So it never holds more unproved ids than proved ones.
It also takes no batch above the settled height, whose log time has passed the expiry. An independent tester had read that one forged batch of a huge height kept a search failing after the server was honest again.

**Tests.** `a_search_does_not_collect_from_forged_batches_until_they_end`, `a_search_does_not_read_beyond_the_settled_height`, and their like in Python and TypeScript.

**Cost.** One more call for a single payment, and ten for a thousand.

**Left.** By reading, a forged batch at a height that the true server has pruned still keeps that search failing, until a restart.
