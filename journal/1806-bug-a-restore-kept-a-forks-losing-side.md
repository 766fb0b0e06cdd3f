# 1806. Bug: a restore kept a fork's losing side

**Found by** a review, in [1713](1713-bug-a-restore-took-a-forks-losing-side.md). The round that settled the other side then marked the directories as out of date, and no later restore could use them.

**Cause.** Unsettled batches could never be taken back, and a round that settles others was taken for proof that the ledger had signed twice.

**Fix.** A restore that finds such a round sets the unsettled batches aside, and goes on. It cuts one store at a time by whole files, and fills it up to the settled height from the other.
A running ledger stops without a mark, and says to restore.

| option | verdict |
|---|---|
| Restore only settled batches. | It deletes code, but the running ledger then takes the same batches from the same archive. |
| Let members post before an archive's unsettled batches are read. | It slows ordinary restores by a guess about time, and a poster can bring the losing side too. |

**Tests.** `a_restore_whose_only_archive_has_a_forks_losing_side_takes_that` and `a_ledger_on_a_forks_losing_side_stops_and_is_restored_without_any_of_that_side`.

**Cost.** None without a fork. That the running ledger needs its operator is a known issue: it cannot cut a store that it serves from.
