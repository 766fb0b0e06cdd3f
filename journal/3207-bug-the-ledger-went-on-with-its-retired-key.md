# 3207. Bug: the ledger went on signing with its retired key

**Found by** an independent tester.

**How it showed.** The ledger crashed before the closing batch was posted, and came back with its old `--key`. It took the batch that retires that key, and went on signing with it, and saying that it was ready. `force` saved receipts that do not verify.

**Cause.** The key was compared with the committee only at a start.

**Fix.** The service watches its committee. Once a synced batch retires its key, it refuses every call, and exits with the message that a start gives. A start and `ledger restore` refuse the key from then on.
A client that knows of the retirement also refuses a receipt under that key ([3203](3203-bug-nodes-believed-a-retired-key-at-the-ledgers-url.md)).

Having `force` ask for closing proofs first would add nothing: a ledger that had them has stopped, and forcing must need no member.

**Cost.** None. Until the closing batch is posted, such a ledger still gives receipts under the old key. It honours them, and `status` gives a proof under the new key once it runs with that.

**Test.** `it_stops_once_it_has_the_batch_that_retires_its_key_and_does_not_start_again`.
