# 1890. Bug: a till with a timeout took no payment while the ledger was silent

**Found by** an independent tester. With the ledger paused and 2 s for each check, 20 of 20 checks of a true proof timed out. It was a regression of [1885](1885-bug-retired-keys-fooled-an-online-till.md).

**Cause.** In Rust and Python the request for closing proofs ran in the caller's task, so a cancelled check left it due, and the next began again. TypeScript's survived, but ignored the call's `timeoutMs` and `signal`.

**Fix.** The request runs in a task of its own, and checks only wait for it. TypeScript's wait ends with the call.

**Tests.** `a_till_that_times_its_checks_out_sells_while_the_ledger_is_silent`, in all three SDKs.

**Cost.** None added. Checks still wait for 3 to 6 s of each minute while the ledger is silent.
