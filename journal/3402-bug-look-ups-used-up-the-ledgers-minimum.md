# After an upgrade, look-ups used up the room that the ledger keeps for forcing

**Who found it.** An independent tester.

**How it showed.** A ledger of 0.2.0 was upgraded, and its disk was at its minimum. 451 look-ups of old payments took the rest in two seconds, and the next forced transaction ended the ledger.

**The cause.** Batches of 0.2.0 have no trees. A look-up wrote its batch's tree, and asked nobody about room.

**The fix.** No tree is written below the minimum, and a look-up writes none below twice that (W32). Below a quarter of the minimum, trees are deleted. The rule is in the store, so it holds for members and followers too.

The ledger now also outlasts a disk that something else fills. It refuses forcing and says so in its readiness, and a write that had begun is finished from the reserve. It checks the room again as it takes each batch, because posts in flight had all been admitted by the same measurement.

**What it cost.** On a disk that is filling, each look-up of an entry without a tree reads its whole batch.

**The tests.** `no_tree_is_written_below_the_minimum`, `look_ups_store_no_tree_on_a_disk_that_is_filling_and_trees_go_first_once_it_is_full` and `a_ledger_on_a_disk_at_its_last_block_says_so_starts_again_and_resumes`.
