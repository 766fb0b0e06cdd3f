# A ledger without its last batch told joiners nothing

**How it showed.** An independent tester emptied both of the ledger's `batches`, and started two of four members on old disks beside one that had been down. They confirmed a fork at a posted position, against R5.

**Cause.** The ledger read the certificate that it shows to joiners from its batches, and a member takes no certificate to mean that nothing is posted.

**Fix.** The ledger writes that certificate to `last-certificate` in both directories before it answers a post. A start that cannot read the last batch uses the newest copy that verifies and is of a posted header.

**Not chosen.** The newest readable batch does not help when all are lost. A bare height would let whoever answers as the ledger stop every member that joins.

**Test.** `a_ledger_that_has_lost_its_batches_still_shows_the_last_posted_certificate`, which failed before.

**Cost.** Two more `fdatasync` calls in each sync of the ledger that has new batches. An older directory gets the file with its next new batch. If both copies and the last batch are all lost, joiners still learn nothing.
