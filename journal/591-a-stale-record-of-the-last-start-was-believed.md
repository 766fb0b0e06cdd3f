# 591. A stale record of the last start was believed

**How it showed.** An independent tester of [530](530-the-mirror-is-named-unless-nothing-has-moved.md) lost a final forced transaction in two ways. Each time `ledger.key.last-start` wrongly said "never started", so a start without `--mirror` made a new default mirror.

| case | cause | fix (G23a) | test, which failed before |
|---|---|---|---|
| Set-up was repeated in the same folder, with `--mirror`. | The first key's record stayed. | Such a set-up removes the record. | `a_set_up_that_names_a_mirror_removes_the_record_of_an_earlier_key` |
| The ledger ran on a copy of its key, and was then started with the original, on an old copy of `--data`. | No start updated the original's record. | A first start needs directories without a header, a forced transaction or a round. | `a_ledger_that_has_run_on_a_copy_of_its_key_is_not_taken_for_a_new_one` |

The store of batches does not count, as a start writes there before it is recorded. So a first start that failed or was killed can be repeated (`a_first_start_that_ended_before_it_served_does_not_count`).

The tester also noticed that a start did not sync a record that already matched, though the start before may have been killed between its rename and its sync. It now syncs the folder, unless that is read-only or closed to it.
We checked that with `strace`, and it has no test.

**Cost.** One more sync at each start.

**What no rule here covers.** The record beside an unused copy of the key is an old record. It still allows directories that are as old: a copy from before anything was signed, or the two paths that it names.
That start sees just what a rightful one would, so only always requiring `--mirror` could refuse it. The guide says to delete that record.
