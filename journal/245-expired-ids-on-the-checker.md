# A stranger made the checker read the disk

**How it showed.** One address submitted expired transactions to a member whose files of ids were not in the page cache. Other clients' median rose from 25 to 906 ms.

**Cause.** The thread that checks every client's signatures also looked their ids up, and an expired id is on disk.

**Fix.** What has expired by the last batch cannot go to the replica, so it leaves the checker once its signature is checked. It is looked up in its own address's turns at the disk, 16 ids at a time,
and refused if it has waited for 8 s.

**Test.** `an_expired_transaction_that_waits_for_the_disk_holds_up_nobody_else`, in which the file is a pipe.

**Cost.** An expired transaction waits behind its address's look-ups.
