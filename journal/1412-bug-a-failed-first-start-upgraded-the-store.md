# 1412. Bug: a failed first start upgraded the store, and said that nothing had changed

**Found by** an independent tester. A member that could not listen said "nothing has been changed on disk", and 0.1.0 could no longer open its directory.

**Cause.** It opened the store first, and gave that advice for every error that had none of its own.

**Fix.** Once it has locked the store, and before it changes it, it binds its three addresses, loads its certificate and parses the ledger's URL. It does not listen then, so nobody connects to a socket that is about to close.
The sentence is now only for errors that cannot come later.

**Test.** `a_first_start_that_cannot_listen_leaves_the_store_as_it_was`.

**Cost.** The certificate is read twice at a start.
