# 289. The wallet forgot a payment too soon

**How it showed.** An independent tester killed the checkout's wallet just after it had its proof. `resume` reported nothing, the customer paid again, and the shop had 900 for 450. The same
followed when the wallet could get only the ledger's proof (journal 211), which the till refused. And while the committee was silent, one stuck payment kept every other from being forced.

**Cause.** The wallet deleted a transaction once it had a proof, and not once that was handed over. `resume` took payments in turn, and `force` joined a stuck `pay`.

**Fix.** A payment stays open until the caller closes it. The till takes the ledger's final proof with its transaction. Payments resume side by side, and `force` sends the saved bytes at once.

**Test.** The last five cases of "a wallet pays once, whatever goes wrong before it is tried again", in `examples/checkout/checkout.test.js`.

**Cost.** A caller must call `close` before it can pay the same payload again.

**What failed.** At first `close` left a stuck `pay` on record, so another tester's next payment of that payload joined it, and sent nothing.
