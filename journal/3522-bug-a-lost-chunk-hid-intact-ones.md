# 3522. Bug: a lost chunk and its round hid intact chunks

**Seen.** An independent tester removed one chunk, and the round that settled it, from the only archive. The 202 intact batches that the round settled before that chunk then got `pruned`.

**Cause.** The round is written again with only the later headers (X11), and a path was computed only from a complete list of digests.

**Fix.** The follower builds the round's tree with gaps: leaves from the archive's headers, and inner nodes from the peaks in the checkpoint after each gap. It serves a batch only if the path that results leads to the round's root.

**What cannot be fixed.** A checkpoint has the root of the largest aligned run of chunks that ends at it. For an even chunk that is the chunk itself. For an odd one the run includes earlier chunks, and their paths need a hash that only the lost headers give. Those still get `pruned`: one chunk for half of the odd chunks, three for a quarter, and so on, within that round.

**Cost.** The first such request reads the round's headers from the archive. The tree is then cached.

**Tests.** `batches_before_a_lost_chunk_keep_their_proofs_though_no_round_lists_them`, and `known_issue_a_lost_odd_chunk_and_its_round_hide_the_chunk_before`.
