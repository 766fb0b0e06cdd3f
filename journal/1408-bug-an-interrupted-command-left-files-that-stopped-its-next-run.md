# 1408. Bug: an interrupted command left files that stopped its next run

**Found by** an independent tester. After Ctrl-C, `settle` left empty proofs, and every later run took them for another's. Another tester got an empty `member.key.next` from a full disk, which stopped the member's next start.

**Cause.** `settle`, `--out`, set-up, key files and reports each made a file under its own name, and then wrote it.

**Fix.** All call `small_file::write`, which gives a file its name only once it is whole. So do `init` and `dev`. A load's history is still written as it grows.
`settle` still does not sync, as its input stays. So it replaces a proof that is empty or all zeros, which is what a power cut or 0.2.0 leaves.

**Tests.** `an_interrupted_settle_can_be_run_again`, and `a_command_that_dies_while_it_writes_leaves_no_file_under_that_name`.

**Cost.** One rename for each file. A kill can leave a hidden `.larkspur-*` file, which nothing reads.
