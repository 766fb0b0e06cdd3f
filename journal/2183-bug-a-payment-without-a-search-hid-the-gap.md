# 2183. Bug: a payment without a search hid what a copy lacked

**Found by** two independent testers. One had a process of 0.2.0 pay a new key in a restored directory, after which all three SDKs paid an older key again. The other left a lead in [2098](2098-leads-and-a-review-of-the-fixes-from-1800-on.md): the same, if a snapshot pays once before its owner removes `tally`.

**Cause.** The search began one lifetime before the newest payment in the directory. That assumes that the directory lacked nothing when it made that payment.

**Fix.** An attempt counts only if it has its key's salt, as 0.2.0 notices no copy. And a wallet that finds `tally` missing records that in a file. No attempt counts then, until that search has ended, since nothing in the directory shows which were made after the restore.

**Tests.** `a_payment_that_was_made_without_a_search_does_not_shorten_it` in Rust, and two each in Python and TypeScript.

**Cost.** After `tally` is removed, the search reads the log since the wallet was made. That can be very long, and fails if the ledger no longer serves it. The owner can shorten it, as the guide says. A wallet whose newest payments are by 0.2.0 also reads more.
