# Reading old headers slowed the ledger's look-ups

**How it showed.** Anonymous addresses opened feeds of headers from height 1, over and over, beside a client that looked up one payment.

**Cause.** A feed's turn on one of the public's four threads ended after 1 MiB. With headers only, that is thousands of reads from the disk, and two addresses can hold all four threads.

**Fix.** A turn also ends after 16 batches.

| addresses | look-ups before, median and worst, ms | after |
|---|---|---|
| 0 | 3, 18 | 3, 11 |
| 2 | 15, 153 | 4, 20 |
| 4 | 53, 204 | 6, 34 |

That is one run of each, on a busy machine.

**Test.** `a_feed_of_headers_gives_up_its_thread_after_a_few_reads`, in `crates/ledger/tests/ledger/repair.rs`.

**Cost.** A feed of small batches changes threads more often.
