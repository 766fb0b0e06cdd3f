# 1552. Bug: a lost directory and one rotten header stopped the ledger

**Found by** an independent tester ([1324](1324-bug-a-move-could-still-give-up-a-last-copy.md)).

**How it showed.** `--data` was lost, and one bit of an old header had flipped in the mirror. Every start failed, even on the operator's word.

**Cause.** The tree of headers was rebuilt from `headers` alone, though the batch has its header too, and the next header has its digest.

**Fix.** A start writes such a header again from its batch, and needs no operator (G19a). If the batch is pruned or damaged too, the header is a last copy. On the operator's word the next header then gives the digest, and bounds the last expiry.
The search for a round by its time had the same weakness, as it began in the middle of all rounds. It now searches back from the last. That has no test of its own.

**Tests.** `headers_that_have_rotted_in_the_only_directory_are_written_again_from_their_batches` and `on_the_operators_word_the_ledger_goes_on_without_a_header_and_its_batch`. The second failed our first fix, which had forgotten the last expiry.
The episode `mirror_replaced_beside_rot` now flips a bit of a round, as a header is no longer a last copy.

**Not covered.** Two neighbouring headers, and their batches, that are lost from both directories together with `header-tree`. That takes a restore from an archive.

**Cost.** None in a healthy start.
