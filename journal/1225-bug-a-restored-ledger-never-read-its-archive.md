# A restored ledger never read its archive

**Found by** the check of the promises ([1170](1170-the-check-of-0-2-0.md)).

**How it showed.** After the documented restore, the ledger stayed in `catching_up` for good, and logged no reason.

**Cause.** Members prune what the archive has. They did so between the restore and the start, and only the restore read the archive.

**Fix.** A ledger that is catching up takes rounds and batches from its archives, beside what members bring. If it takes nothing for 10 s, it logs the round, slot or batch that it lacks, and whom it has asked. `/readyz` has the same text.
Its status there is unchanged, as witnesses must still be routed to it.

**Tests.** `a_ledger_says_which_batch_members_have_pruned_and_takes_it_from_the_archive` and `an_old_copy_learns_from_its_second_archive_what_no_member_knows`.

**Cost.** About two requests a second to each archive during a catch-up, and one a second during the wait after a start.

**The first case.** At `180e33cf`, `SEED=63907917 testing/faults/check.sh archive` played 18 episodes, five of them restores, and found no violation among 554,308 confirmations.
