# 3261. Bug: a position in a remnant could not be looked up

**Found by** an independent tester of [3251](3251-bug-the-rest-of-a-lost-chunk-was-pruned.md).

**Seen.** An archive lost the headers of the chunk in which the logs began. The follower wrote remnants, and all nodes pruned by them. From then on `/v1/positions/P` said `pruned` for all 32 positions that were tried in those batches.

**Cause.** The search for a position's height reads a chunk's headers at a time, and passed over the lost chunk. Only reads by height knew of remnants.

**Fix.** A search that ends just after a lost chunk reads the height before. If that is a remnant, it goes on through the chunk, height by height. Feeds from a position and proofs by index use the same search.

**Cost.** Such a search reads several whole remnants, which are not cached. A search that ends after a lost chunk without remnants makes one more read.

**Test.** `a_position_in_a_remnant_is_found_and_proved`.
