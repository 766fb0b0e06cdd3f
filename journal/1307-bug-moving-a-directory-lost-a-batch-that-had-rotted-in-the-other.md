# 1307. Bug: moving a directory lost a batch that had rotted in the other

**Seen.** The fault player lost two settled batches ([601](601-notice-a-missing-copy.md)). We then added only a gauge for operators to wait for. A review asked that the ledger prevent it itself. The gauge cannot: a batch may rot after the scrubber has passed it.

**Cause.** A start that fills a new directory reads every batch of the other, and so it did find the damage. It passed over that batch, and answered. Its operator then deleted the old directory.

**Fix.** That start now fails, and names the batch (G23a). It fails again until the old directory is back, or the operator says with a file that it is lost.

| option | verdict |
|---|---|
| Refuse for any damaged batch. | Members keep the recent ones and post them again, so this would need an operator for what heals by itself. |
| **Refuse for a batch that members may have pruned.** | Chosen. |
| Remember the paths, and refuse only if one has changed. | Reasoned only. A replaced disk is usually mounted where the old one was. |

**Cost.** If one disk is really lost while an old batch is damaged on the other, the ledger now waits for an operator, and nothing settles or is forced meanwhile. So does each later move, while that batch stays lost.

**Not covered.** If the other directory is already gone, nothing in the ledger can bring the batch back: only an archive, or a node that still has it. A hole in an interrupted copy, at a batch that has rotted in the other directory, looks like damage to both, and does not stop the start.

**Tests.** `a_directory_is_not_replaced_while_it_has_the_last_intact_copy_of_a_batch`, in which the start succeeds without the fix, and `an_operator_can_say_for_one_start_that_the_other_directory_is_lost`.

**A wrong first try.** `ledger restore` made the operator's file itself. An independent tester showed that a refused restore left it behind, for the next start to obey. A restore now says so in memory
(`a_restore_that_is_refused_does_not_let_the_next_start_give_up_last_copies`).
