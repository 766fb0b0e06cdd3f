# 1244. A loss after pruning was never noticed

**Found in** [982](982-what-a-second-look-at-the-archive-found.md). An object that rotted or vanished after the follower had read it back stayed so until an operator ran `archive verify`. Without a retention nothing was ever read back.

**Cause.** Each chunk was read once.

**Fix** (X12). The follower verifies every chunk and round in a loop, from a random place. It repairs from its own log, the ledger, members or another archive. Members used to be asked only on Ethereum.
What nobody has is logged, counted in `archive_unrepaired`, and tried again until a copy appears.

**Tests.** `what_is_lost_after_it_was_read_back_and_pruned_is_repaired_from_the_ledger`, `lost_chunks_are_repaired_from_another_archive`.

**Cost.** Up to 8 MiB, or about 16 requests, a second for ever. A pass over a terabyte takes a day and a half. An object that is lost after every node has pruned it can still come only from a second archive.
