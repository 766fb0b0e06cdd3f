# 370. The ledger answered before it had filled the holes in a copy

**How it showed.** An independent tester replaced both of the ledger's disks in turn, as its page says, beginning with a copy made while it ran. That lost 232 settled batches for good,
and an interrupted copy lost 1,264. There was no fault.

**Cause.** A start appended only what lay beyond a store's newest batch. A hole below that was left to the scrubber, which reads the newest first, and may need hours.

**Fix.** Before it appends anything, a start fills each store's holes from the other (G23). It reads the last batch of each log file, all of a file in which that fails, and all of the two newest files.
Those are the only ones that can change while a directory is copied. Files that are missing were already noticed.

**Test.** `the_holes_in_a_copy_are_filled_before_any_answer`.

**Cost.** Every start reads one more batch for each 32 MiB of the log, and up to 64 MiB of each store. Holes are filled at about 170 batches a second, while the ledger answers nothing.

**Not chosen.** Reading all of a store that is behind. One store is behind after most power cuts, and the ledger would then be down for hours.
So damage in the middle of an older file is still found only by the scrubber. With the other disk given up meanwhile, that is a fault of both copies.

**What another tester broke.** A start that was stopped while it filled a hole had already replaced the file's last batch, which hid the rest from the next start. That lost 107 to 228 batches.
A file whose last batch is replaced is now read too (`a_replaced_batch_does_not_hide_the_rest_of_a_hole`). And a power cut while one of the ledger's own files was being restored could leave it
with its length and with holes. A mark now outlasts that, and the next start checks every record (`a_restore_that_a_power_cut_left_with_holes_is_checked_from_the_beginning`).

**Still open.** A third tester found that a copy may lack the replacement of a batch in the middle of an old file (`known_issue_a_copy_that_lacks_a_replacement_passes_as_whole`). The manifest could list them. We have not tried that.
