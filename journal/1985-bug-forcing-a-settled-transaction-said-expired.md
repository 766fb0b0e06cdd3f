# 1985. Bug: on Ethereum, forcing a settled transaction said `expired`

**Found by** an independent tester. After the expiry, `force --again` exited with 4. With the stand-in it gives the settlement proof. The advice was safe, as it says that the transaction may have a position.

**Cause.** The contract sees only headers, and the client passed its refusal on.

**Fix.** After that refusal, `Client::force` looks the transaction up, and returns its verified settlement proof. If the follower at the ledger's URL gives none, the answer is still `expired`. The Python and TypeScript SDKs do not force on Ethereum.

**Test.** `forcing_a_settled_transaction_after_its_expiry_gives_its_settlement_proof`.

**Cost.** One look-up before `expired`, which takes 30 s if the follower hangs.
