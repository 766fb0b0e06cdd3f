# A restore stopped at the archive's last round

**Found by** an independent tester.

**How it showed.** The archive had 995 batches and two rounds. The restore reported success at batch 104, and nothing settled again. Each further restore and start gained one round.

**Cause.** Only the running ledger heard the members, who had the rounds. Only the restore read the archive, which had the batches.

**Fix.** The running ledger reads both ([1225](1225-bug-a-restored-ledger-never-read-its-archive.md)), and takes a batch whether or not the archive has its round. The restore says where it stopped short, and why.

**Test.** `a_restored_ledger_takes_the_batches_whose_rounds_the_archive_lacks`.

**Cost.** None beyond that entry's.
