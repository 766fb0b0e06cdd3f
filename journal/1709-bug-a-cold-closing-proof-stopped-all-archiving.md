# 1709. A cold closing proof stopped all archiving

**Found by** an independent tester. After a restart, the follower could not read the archive's head.

**Cause.** Each reader learnt the committees from the archive's own `epochs/`, though its node had verified them.

**Fix.** Followers, members and the ledger give their committees to their archives. Only the chunk with the closing batch still needs that object.

**Test.** `new_chunks_do_not_wait_for_a_closing_proof_that_the_follower_has_itself`.

**Cost.** None.
