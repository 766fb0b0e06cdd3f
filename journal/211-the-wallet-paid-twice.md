# The wallet paid twice after a refusal, and could not start once members had pruned

**How it showed.** `pay` threw `token_expired`, the customer paid again, and the next `resume` sent the first payment too. Separately,
`resume` threw `pruned` at every start, for a payment that the ledger had proved settled.

**Cause.** The wallet reported a failure while the transaction was still alive. And it insisted on a pre-confirmation, which only members serve.

**Fix.** After any refusal it waits for the ledger's proof, and throws `NotPaid` only if the transaction is dead. Until then, paying the
same payload continues the saved transaction. If members have no pre-confirmation of a settled payment, it keeps the ledger's proof.

**Rejected.** Removing the file at a refusal: a faulty member may have kept the transaction. Only reusing the saved one: the second try
may be for a new order, with another payload.

**Cost.** A refusal is reported up to two rounds after the transaction expires, and not at once.

**Test.** "a wallet pays once, whatever goes wrong before it is tried again", in `examples/checkout/checkout.test.js`.
