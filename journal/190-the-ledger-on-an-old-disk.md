# The ledger's two copies shared one directory

**How it showed.** The ledger was started on an old copy of its directory while the members restarted too. A settled withdrawal was proved
dead, a settled payment was `not_found`, and the committee certified nothing more. On a copy that lacked only a receipt, it gave one slot two receipts.

**Cause.** Rounds, forced transactions and headers were each kept twice, but in one directory. Whatever made one copy old made both old.

**Fix.** The second copies are in a second directory, meant for another disk, and a start restores either from the other before it
answers (G23). Both have the same names and each has a commit point, so nothing depends on which is which. Old copies of *both* directories are
the business of G22.

**What a first design got wrong.**

- A read repaired as it went, during a start too. Forced records vary in size, so with two directories that had each run alone, one's record looked like
  damage in the other, and would have been overwritten. A start now compares first, and repairs nothing until it has.
- Comparing records is not enough. If one directory gave a receipt and the other closed the round without it, every file is a prefix of its twin. The commit points show that.
- With the own files restored first, a restore that was cut short left a directory that could start alone, as an old copy. It now gets the later commit point first.

**Tests.** In `crates/ledger/tests/ledger/mirror.rs`: `a_directory_that_is_old_empty_or_missing_is_restored_before_any_answer`,
`a_copy_that_lacks_only_a_receipt_does_not_give_its_slot_again`, `directories_that_have_diverged_are_refused_and_left_as_they_are` and
`an_interrupted_restore_continues_and_its_directory_does_not_start_alone`.

**Cost.** The ledger's files are version 4, and an earlier directory is refused. A failed write to either disk stops the ledger. It answers nothing,
and so forces nothing, while it restores a directory: 3.1 s for 531 MB on a busy machine, which would be hours for a day of peak load. A volume that is not mounted is no longer refused, but restored.
