# 407: A moved ledger left its mirror behind

**How it showed.** An independent tester moved `--data` as our page said: copy it while the ledger runs, then restart with the new path. The mirror was the default one. With the committee silent, three
final forced transactions were lost, and their round was signed again (B16, D36).

**Cause.** The default mirror is `<data>-mirror`, so it moved too. The ledger took it for lost, and made it from the stale copy. The true mirror was never read.

**Fix.** Each directory notes where both were at the last start. If no mirror is named, and one of those still exists elsewhere, the ledger refuses and names it.
A default mirror that is simply lost is restored as before. The page now says to move one directory at a time.

**What failed.** The first fix refused only if nothing was at the default path. A second tester lost the same transactions with an empty folder there, or a stale mirror. The second fix
still trusted a copy of the true mirror, with which a third tester lost them. A fourth lost them with a stale mirror beside an empty `--data`, which has no note. Now the notes of both count.

**What is left.** A fifth tester moved the mirror between the copy and the start, and was advised to use the retired one. A copy without `paths` is not refused. And a mirror that is put back from before a move is refused until
it is named, though it could be restored. Left to try: compare the noted directories' commit points, or require `--mirror`. [530](530-the-mirror-is-named-unless-nothing-has-moved.md) has since replaced this guard.

**Test.** `a_ledger_that_is_moved_does_not_leave_its_mirror_behind`.

**Cost.** One small file, `paths`. A move back needs `--mirror` too, while the directory that was left still exists. A true copy of both directories needs `--mirror` at its first start, if the originals are still there. Whoever names two old copies, or takes them to another machine, still has old copies of both.
