# 1885. Bug: retired keys fooled an online till that had an old file

**Found by** a review. The threat model admitted one round trip. It was worse: the merchant's online check asked for closing proofs only at an unknown epoch, so a till in Rust or TypeScript that did nothing else could go on taking a retired quorum's forgeries.
And with the closing proof, all three still took one that was dated before the epoch's end.

**Fix.** Before it takes a pre-confirmation, that check waits for the ledger's closing proofs, once an hour. If the ledger does not answer it asks the members, once a minute.
A pre-confirmation of a closed epoch that is over five minutes old must also be in the settled log. To refuse all of those would turn away a customer who comes back with a true one.

**Tests.** `retired_keys_do_not_fool_an_online_till_that_has_an_old_file`, and its like in Python and TypeScript.

**Cost.** One round trip an hour. While servers are silent, a check each minute waits for up to 6 s. An old pre-confirmation of a closed epoch now needs the ledger, and on Ethereum a node.

**Left.** A till that reaches nobody honest is an offline verifier. To refuse then would stop every shop whose link is down.
A submission or feed from an old file still does not wait for the ledger, as confirmations must not depend on it. To fool one takes a retired member's address as well as a quorum of keys.

**Correction.** The cost was higher for a till that timed its checks out: every check failed while the ledger was silent ([1890](1890-bug-a-till-with-a-timeout-took-nothing.md)).
