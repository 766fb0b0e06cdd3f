# 431. A directory that had caught up could not be paired with the true one

**How it showed.** An independent tester found it, and [334](334-five-faults-of-the-catch-up.md) left it as a known issue: the ledger called the two diverged, and did not start.
We then tried the case in which both have synced equally often. G23's comparison passed, and then every read of that round failed, as did a start that had to replay it. Nothing was overwritten, as the first records that differ are intact at the same offset.

**Cause.** `forced` had one record for each sync, and a catch-up syncs at other times. So offsets differed, also in `rounds`.

**Fix.** Each transaction has a record, so offsets depend only on the slots. G23 must still tell one write beyond a commit point from two. A bit in each record says that it continues a write, and copies may differ in it.

**What that needed.** A torn write can now leave an intact record after a broken one. Read together with a directory that went on without it, that could have given a transaction two slots. G23 disregards such records.

**Tests.** `a_directory_that_has_caught_up_can_be_paired_with_the_true_one`, `directories_that_have_synced_equally_often_and_at_other_slots_can_be_paired`, and those in `interrupted.rs`, which try every tear of a write.

**Cost.** The ledger's files have version 5, and those of version 4 are refused. A forced transaction takes up to 8 more bytes. A round is read from each copy at once, so that takes no more calls. The scrubber and a restore still go record by record, and so need more of them after a rush.
An independent tester measured it on a busy machine: with 150,000 empty forced transactions (20 MB), the ledger answered 6.6 and 7.2 s after a start that restored one directory, against 1.6 and 1.4 s before.
By extrapolation, a day of full rounds (23 million transactions, which strangers can send) adds a quarter of an hour to a restore, in which nothing can be forced. We kept that cost: reading spans in `find_end` would
help, but that function decides where the log ends after a crash, and would have to treat short, unreadable and disregarded copies just as it does now.
