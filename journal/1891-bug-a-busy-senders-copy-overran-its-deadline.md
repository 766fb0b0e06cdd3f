# 1891. Bug: the copy of a busy sender's wallet overran its deadline

**Found by** an independent tester. After 39,000 transactions in bulk, a call with a deadline of 10 s took 83 s in Rust, 100 s in Python and 173 s in TypeScript. It was a regression of [1880](1880-bug-an-old-copy-of-a-wallet-paid-again.md).

**Cause.** Each transaction that the search found was saved in its own file, with two syncs, outside the timeout.

**Fix.** A search writes at most 16 files, by the first digit of the salt. With one file, every later payment would read all of the finds.

**Tests.** `an_old_copy_finds_in_the_log_what_it_lacks` counts the files, in all three SDKs.

**Cost.** Each new attempt in a copy reads a sixteenth of the finds. The 16 writes are still outside the timeout, like the wallet's other writes.
