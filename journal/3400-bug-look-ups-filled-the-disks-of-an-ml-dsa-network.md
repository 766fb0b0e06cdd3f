# Look-ups filled the disks of an ML-DSA network

**Who found it.** An independent tester.

**How it showed.** With ML-DSA certificates, each look-up of a stored transaction wrote 211 kB, at members, followers and the ledger. 6,000 look-ups with no token took an idle ledger's disk to its last block.

**The cause.** A subtree was read into a buffer of 4 KiB, "more than any subtree takes". Each held its batch's certificate, which has 10 to 70 kB with ML-DSA. So none was ever read back, and each look-up took the tree for missing and appended it again. No test of the trees had used that scheme.

**The fix.** A record is read by its length. And the one function that appends a tree first checks, under the file's lock, whether it is stored. That also covers look-ups that find a tree missing at the same moment, each of which used to append it. A certified header of over 1 KiB is now stored once for a batch, and no longer once for every 64 entries: with 31 members that was 1.1 kB for each transaction, where the manual says 57 bytes. Files of 0.3.0 are read as they are.

**What it cost.** One read of the pointers for each new batch, from the page cache. With ML-DSA a look-up takes two more small reads.

**The tests.** `an_ml_dsa_tree_is_written_once_and_has_its_certificate_once` and `a_tree_that_is_stored_is_not_added_again`, in `crates/store/tests/store/trees.rs`. Without the fix, 20 look-ups wrote 8 MB.
