# 1268. Bug: a wallet gave one payment two positions

**Found by** an independent tester.

**Seen.** `pay` and `force` overlapped for one key. For up to 25 keys of 500, `force` gave a void slot, and every later call gave the true position.

**Cause.** All three wallets dropped what `create` said that the file held, and returned their own proof.

**Fix.** If the file has other bytes, the call verifies and gives those. It gives its own only if they do not verify.

**Rejected.** To read the file back every time. That verifies each certificate twice.

**Tests.** `a_call_gives_the_proof_that_another_caller_has_saved_meanwhile` in Rust and Python, and "by a call that another overtakes" in TypeScript.

**Cost.** If the forced proof was saved first, a call that holds a pre-confirmation now gives the upper bound, as every later call does.
