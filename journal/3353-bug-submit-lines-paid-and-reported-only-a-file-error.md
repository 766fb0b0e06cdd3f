# 3353. Bug: `submit --lines` paid, and reported only a file error

**Found by** an independent tester. With an old `2.lkpc` in the directory, every line was confirmed, and the command printed only that it could not write that file. The obvious remedy, a new directory, paid every line again.

**Cause.** The first failed write ended the command before it had printed anything. And a directory with proofs but no file `transactions` passed for a new one, so removing that file paid again too.

**Fix.** Such a directory is refused before anything is signed. After a failed write every line is still printed, with `not_saved`, and the advice is to use the same directory. `pay` had the same fault, and dropped the calls that were in flight: it now finishes and prints them all.

**Tests.** `no_line_is_sent_from_a_directory_that_has_lost_its_transactions` and `every_payment_is_reported_although_a_proof_cannot_be_written`.

**Cost.** Five `stat` calls a line, in the first run on a directory that exists.
