# 1341. Bug: the till refused payments after a change of committee

**Seen.** An independent tester paid the checkout's till after a change of epoch. The shop had the money, and the till refused the proof.

**Cause.** It had only the first committee, and took `wrong_epoch` for a forgery.

**Fix.** At `wrong_epoch` it fetches the closing proofs, and verifies again. If nobody answers, it asks for the same file again.

**Cost.** `accept` must now be awaited. A file that claims an unknown epoch costs a call to each server.

**Test.** "the till takes a payment, once, after the committee has changed", in the checkout.
