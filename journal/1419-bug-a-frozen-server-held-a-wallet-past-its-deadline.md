# 1419. Bug: a frozen server held a wallet past its deadline

**Found by** an independent tester, as a regression of [1400](1400-bug-a-raised-limit-made-true-payments-look-damaged.md). With one member frozen and a deadline of 2 s, a payload within a raised limit was unknown after 6 s in Rust, and after 3 s in TypeScript.

**Cause.** Before it signed, the wallet asked for closing proofs and waited for every server, outside the call's deadline. Python had the same code.

**Fix.** All three stop waiting once the payload fits, or at the deadline. Python and TypeScript now read the directory's closing proofs first, as Rust did.

**Tests.** `frozen_servers_hold_up_a_large_payment_no_longer_than_its_deadline`, and "a frozen server does not hold up a large payment" in the other two. Only those two show the early end.

**Cost.** If no server has shown the raised limit by the deadline, the call fails as oversized, as it does when nobody answers. Nothing is then saved or sent.
