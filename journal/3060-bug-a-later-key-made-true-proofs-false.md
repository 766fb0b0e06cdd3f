# 3060. Bug: a later key of the ledger made true proofs false

**Problem.** A signature of the ledger carries 16 KiB of successions, and two in ML-DSA after the first do not fit. So from the third such key on, a verifier with the first committee file needs closing proofs.
Clients fetched those at an unknown *epoch*, but not at an unknown *key*, and `settle` said that a true proof was false. The fault player found it ([2940](2940-the-new-features-together.md)).

| option | |
|---|---|
| Carry every succession | Each key adds 8.6 kB to every round and receipt, and the limits on messages rest on the bound. Not built. |
| Fetch closing proofs before each call | A round trip for every call, to cover a change that is rare. Not built. |
| **Treat the unknown key as an unknown epoch is treated (H15)** | Chosen. It is one function in each SDK, and one in the archive's reader. |

A first attempt covered only calls to the ledger. Listing every place that verifies the ledger's signature found the rest: absence proofs, searches of the log, feeds, saved proofs, the explorer, the checkout example, an archive's rounds, and a follower that skips history.
That follower asked the ledger where to begin before anything had made it ask for closing proofs, and so could wait for ever. Members needed no change, as they ask at every start.

**A feed asks only its own source.** Anyone can make up a key's number. Had the feed asked everyone, as other calls do, one faulty source could have made it wait 3 s for a silent member at each turn.

**Left as it is:** a member on an empty disk cannot check closing proofs that its successors offer unasked, if it is three such keys behind. That matters only while all the members that it knows have left and the ledger is down, and it then waits for the ledger.

## A retired key could raise a false alarm

This was only suspected, and it held. A retired key can still sign any round that is dated before its retirement (H5), so that saved proofs stay valid. A source that had the key could show such a round with another settled digest.
A follower then raised `ledger_settlement` and stopped pruning, and a feed of any SDK ended with a contradiction.

| option | |
|---|---|
| Refuse such a round, and leave the source | A follower that has been cut off from the ledger honestly has only such a round, and may be a reader's only source. Not built. |
| Ask the ledger before raising the alarm | It would not be raised while the ledger is down. Not built. |
| **Pass the round over (H16)** | Chosen. It costs nothing, as the ledger serves all of history under its present key, and feeds and followers poll it. |

A client that has not learnt of the retirement still believes the old key, as it must. So does one that gets such a round from the ledger's own URL, which is trusted.

## Members that repeat an earlier confirmation

A client that pins a later file cannot verify a member's answer to a transaction that an earlier epoch confirmed. Rust banned the member, and Python and TypeScript ended the whole stream to it, with every other transaction in it.
All three now take that answer as the refusal `already_sequenced`, which any member could have given anyway. The outcome is unknown, and a wallet asks the ledger.

## Under faults

The fault player's `keys` run, with ML-DSA from the start, all three SDKs' customers, and six new keys beside wipes and restores (seed 618942787, 500 a second, a development build on four cores): 122,647 confirmations, and no violation in the audit, the wallets, the shop's proofs or `reconcile`.
It failed `auditors_receipts`, which verifies a receipt offline with only the first file. That needs `--closing-proofs`, and says so. The three receipts that we tried then verified. The manual had promised that any epoch's file would do.

The first test of real processes failed about one run in eight. It asked a follower that skips history for an id, which may rightly be `pruned` there. It now reads that follower's status.
