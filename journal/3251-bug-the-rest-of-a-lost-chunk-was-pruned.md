# 3251. Bug: the rest of a lost chunk was pruned

**Found by** a review. [2720](2720-only-a-command-marks-an-archive.md) had chosen it, and it was a known issue.

**Seen.** An archive lost the headers of a chunk whose first batches the nodes had pruned. They pruned its other batches too, up to 31, and counted that archive as a copy of them.

**Cause.** A chunk could be written only whole, so nobody could archive the rest. The check passed it if the next chunk's headers were there, because waiting would have stopped pruning for good.

**Fix.** That exception is gone. The writer stores what is left of such a chunk batch by batch, in `remnants/` (X18), and a node prunes those batches only once it has verified them there. Readers get them from there too. That also ends the wait of a restarted follower whose first chunk is lost.

| option | why not |
|---|---|
| Only remove the exception | A new archive that replaces a lost one nearly always lacks such a chunk. Every node would stop pruning, and on Ethereum the disks would fill. |
| Set the batches aside in the node's directory | Nobody would serve them, and the next lost disk would take them. |
| End log files with chunks | The files that exist do not, and a log can begin amid a chunk. |

None of those was built.

**Cost.** A new kind of object, which earlier releases ignore. A node with such a chunk waits for the archive's writer, which must run this release. Remnants need no rounds, as no ledger can be restored past lost headers in any case.

**Tests.** `the_rest_of_a_half_pruned_chunk_stays_if_the_archive_has_lost_it` was the known issue. `what_is_left_of_a_chunk_whose_headers_are_lost_is_archived_batch_by_batch` has the writer, and `a_half_pruned_chunk_goes_once_each_of_its_remnants_is_intact` the check.

Two tests had required a node to prune such a chunk unarchived. The ledger's now waits for the remnants first. The member's, of [2122](2122-bug-a-restarted-member-stopped-pruning.md), became `nodes_prune_on_by_a_new_archive_once_it_has_all_that_they_held`.
