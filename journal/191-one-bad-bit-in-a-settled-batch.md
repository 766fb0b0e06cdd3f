# One bad bit destroyed a settled batch

**How it showed.** One bit of a settled batch was flipped at the ledger, and members pruned the batch before anything read it. Its payments then had no
proof and no fate, a member that was away never returned, and a new follower never started.

**Cause.** The ledger had one copy of each batch, and counted on members for repairs. Its scrubber read 8 MiB a second, half of what the log
grows by at peak load, and came to new batches only in its next pass.

**Fix.** Each directory has a whole store, with its own index of ids (G24). A read takes whichever store can answer, and a damaged batch is copied from the
other. A store that is old or empty is appended to in order, so its ids go to runs as usual. Every new batch is read back from both
disks at once, and the stores scrub at up to 64 MiB a second.

**Measured** with four members, `larkspur load --rate 40000 --seconds 30`, and both directories on one busy disk. The ledger took all 1.2 million transactions at 15.3 MB
a second, and read back 33 MB a second, which is both copies. In samples 4 s apart it was never behind. After a restart, each store's scrubber read 58 to 61 MB a second.

Letting a member drop its log to get past a gap was tried earlier. It produced evidence against an honest member, and is not used.

**Tests.** In `crates/ledger/tests/ledger/mirror.rs`: `a_bad_bit_in_one_copy_of_a_settled_batch_costs_no_answer_and_is_repaired`,
`each_store_repairs_the_other_although_nobody_reads` and `a_new_batch_is_read_back_from_each_store_at_once`. The sweep strikes every file of both
directories, and no longer excuses a failed answer when the file is a store's.

**Cost.** Twice the disk space and writes, and twice the memory for unexpired ids. A batch that is damaged on both disks before either is repaired is still lost, if members have pruned it.

**Left open.** A large loss from one directory no longer waits for members. One from both still does, and the ids of a batch that is repaired out of order
still stay in memory. Both are among the README's known issues. No fix for them was tried.
