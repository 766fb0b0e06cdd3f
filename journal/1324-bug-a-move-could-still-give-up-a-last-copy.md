# 1324. Bug: a move could still give up a last copy

**Seen.** By a review of [1307](1307-bug-moving-a-directory-lost-a-batch-that-had-rotted-in-the-other.md). Its refusal covered only the batches that a start appends. It missed a hole in a copied directory at a batch that had rotted in the other, and rot in `rounds`, `forced` or `headers`.

**Cause.** A start filled holes where it could, and went on where it could not. It copied the own files without parsing them, and its check of their records ended silently at the first damaged one. It failed later only if it happened to need that record, and then did not say to put the old directory back.

**Fix.** Both now fail the start as a last copy (G23a). A hole counts if its store ends before the commit point. That point is saved only after both stores have its batches, so no crash looks like this, and a plain restart with a batch that is lost for good still succeeds. A record counts if one directory's file ends before it.

**Cost.** As in 1307: after a real loss of one disk, such damage on the other needs the operator's word.

**Not covered.** A copy that has the newest batch and an older hole still looks like damage to both directories. That takes an interrupted copy of a ledger that has stopped or gets no posts.

**The fault player** has a new episode, `mirror_replaced_beside_rot`, which replaces a disk with no wait for a scrub, and requires the refusal. We first built that into the old episodes, and a second reader found them weaker for it:
they excused any refusal, and each seed played other faults. So those are unchanged. They still wait for `unscrubbed`, because they destroy a disk, and rot in the other would then be a second fault.

**Tests.** `a_copy_with_a_hole_does_not_replace_the_last_intact_copy_of_a_batch` and `a_directory_is_not_replaced_while_it_has_the_last_intact_copy_of_a_record`.

## What that missed

An independent tester found two more moves that passed. Each test failed without its fix.

- The store that stayed had no batch at all, so neither store was the shorter. A directory that lacks the later headers now counts as new too (`a_directory_is_not_replaced_while_the_other_has_no_batch_at_all`).
- A copy had only `batches`, whose commit point made the start skip all earlier records. A file that ends before that point is now compared from its first record (`a_copy_that_has_only_the_batches_is_not_filled_from_a_rotten_file`).

The tester also lost one directory while a header had rotted in the other. The ledger then does not start, even on the operator's word. That is damage to both directories, which takes a restore from an archive.
