# 430. A copy of a directory that lacked a replacement passed as whole

**How it showed.** An independent tester found it after [370](370-holes-in-a-copy-of-the-ledger.md), and it was a known issue. An interrupted copy had a damaged batch in the middle of an old file, and not the file that replaces it.
The ledger started on it. If the other disk was given up before the scrubber came to that batch, the batch was lost.

**Cause.** Only the directory's listing said which batches have a replacement.

**Fix.** The manifest lists them (W11). A start reads the log's copy of each listed batch that has no intact replacement. That marks it, and G23 then fills it from the other directory before any answer.
A height stays listed until it is pruned, so a start that is stopped half-way hides nothing from the next.

**Tests.** `a_copy_that_lacks_a_replacement_does_not_pass_as_whole`, `a_replacement_that_was_cut_short_is_missed_by_every_start` and `a_replacement_that_a_copy_lacks_is_restored_before_any_answer`.

**Cost.** The manifest is written again after repairs, in the background. The list takes no bytes while it is empty, so existing stores are read as they are. An older build calls a manifest with a list unreadable, and leaves it alone.

**What it does not cover.** A copy whose manifest is from before the repair is a copy of a disk with undetected damage, which only the scrubber finds, as 370 says.
