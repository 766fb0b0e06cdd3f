# 3203. Bug: nodes and clients believed a retired key at the ledger's URL

**Found by** a review ([3060](3060-bug-a-later-key-made-true-proofs-false.md)). An independent tester suspected the same of rounds from peers. Our tests showed both.

**How it showed.** Whoever had a retired key of the ledger and answered at its URL could date a false round early. A follower then raised the alarm and stopped serving and archiving, and feeds ended. Clients took settlement proofs, receipts and absence proofs from it.
A witness also kept such a round from any peer, and showed it to its readers.

**Cause.** The ledger's URL was trusted, and held only to the rule for saved proofs (H5). Yet the true ledger signs all of history again with its present key (H6), so no honest answer needs that.

**Fix.** The nodes' client of the ledger requires the present key for every round, receipt, draft and excerpt, and so does a round from a peer. In all three SDKs, an answer under a retired key fails as `catching_up`.
Rust's feed of the settled log must still read a follower's old rounds, so there a contradiction by a retired key only makes it read again.

Refusing the ledger's status outright would have been wrong. Posters read it first, so a ledger that was started with its old key would never have got the batch that retires it ([3207](3207-bug-the-ledger-went-on-with-its-retired-key.md)). Posters leave the round out instead.

**Cost.** A follower that has been cut off since before the new key gives no proofs to a client that knows of the retirement. `reanchor` through such a follower fails as `catching_up`, where it said `retired_key`.

**Tests.** `a_node_believes_no_round_that_the_ledgers_url_gives_under_a_retired_key_but_still_posts`, `a_witness_keeps_no_round_that_a_peer_or_the_ledgers_url_shows_under_a_retired_key`, `what_the_ledgers_url_says_under_a_retired_key_is_no_answer`,
`only_the_present_key_can_end_a_feed_of_the_settled_log`, and the tests of retired keys in Python and TypeScript.
