# 1980. Bug: with the stand-in, leavers went before their archives had their log

**Found by** an independent tester. The archive's follower was down while all members were replaced. The archive ended at batch 32, and the joiners began at 167. The leavers said `standby`, and were switched off.
The ledger then lost both directories and was restored. It stayed at `catching_up`, as no running node had the batches between.

**Cause.** With the stand-in, a leaver took a settled batch for kept (X13), whatever `archives` it had. Pruning did wait for them.

**Fix.** A leaver that has archives waits for them, with either ledger. That deletes a condition.

**Test.** `a_leaver_waits_for_its_archive_though_the_stand_in_has_its_log`.

**Cost.** Such a leaver stays until the chunk of its closing batch is full and written, and it reads its whole log back from the archives. If an archive is gone for good, its operator must take it out of `archives`.

## Still open: an empty log

With the stand-in, an empty log still begins after batches that the archives lack. So if every member loses its disk in turn while the archive is behind, the ledger's two directories have the only copies.
`known_issue_with_the_stand_in_an_empty_log_skips_what_the_archives_lack` shows the skip.

No fix was built. Ethereum's rule would close it, but by the code it costs every recovery too much as it stands. Before the member fetches anything, it checks each chunk from its peers' oldest batch on, or from the first
if too few peers answer at that moment, and it waits 10 s for an archive that hangs. A fix should first find the archive's end in a bounded number of requests.
