# 1020. What could stop settlement on Ethereum

[The first review](720-a-review-of-the-contract-epochs-and-archive.md) came before the adapter existed. This one was made by a model that wrote neither the contract nor the adapter, by reading and by tests on anvil. It is no audit.
It looked for a way to settle against a pre-confirmation, or to stop settlement for good. It found none of the first kind and several of the second, all outside the contract, which is unchanged.

## Found

Each has a test that failed before its fix.

| fault | who could cause it | fix |
|---|---|---|
| The poster took only headers that came with no voucher. Anyone who has the log can give every header a voucher, and it still verifies. The watcher then closed round after round, settled nothing, and reported no failure. | One faulty member, for as long as it is the watcher's source | The poster keeps the voucher's certificate until its log reaches that header. |
| Any alarm stopped a watcher's posts. After a fork only the faulty members would post, so they would choose the side that settles, or none. | A quorum's keys, of any epoch | Only a fault of the watcher's own log stops it. |
| One forged pre-confirmation, handed in at the public port, stopped a follower's feeds, proofs and archive for good. Members prune by the archive, so their disks would fill. This held with the stand-in too. | A quorum of retired keys, years later | A fork stops nothing once its epoch is settled to the end. |
| A rival closing batch in a feed stopped the follower's verifier, and so its log. | The same keys, and one faulty source | A rival of a settled closing header is refused. |
| The sender recognised a taken nonce by four words. Nethermind's `FeeTooLowToCompete` has none of them. `force` then failed, and a restarted poster never raised its fees. | Nobody: the choice of node | It asks the node whether the nonce is taken. |
| A follower that started from the first batch waited for ever if its node had dropped old events. | Nobody: nodes expire history | It takes the round from an archive, and checks it against `roundDigest`. |
| A watcher that lost its disk began at the settled head, and asked only the ledger's address for the gap in its archive. That address may be its own. The archive then stood still, and members could not prune. A test of something else found this. | One lost disk | On Ethereum it also asks the members. |
| The same watcher then said `pruned` of all that its first round had settled. Its own copy of that round listed none of those headers, and hid the archive's. | One lost disk | It takes the archive's copy if that lists the header. |

Two more came from reading. The standard gives `eth_estimateGas` no block hash, so it now gets a number. alloy's estimate of fees multiplies the node's number unchecked, and can start from a tip of one wei, which rises by an eighth at a time.
The sender now starts from the node's own suggestion.

### When an alarm should stop a follower

| option | verdict |
|---|---|
| Refuse claims of earlier epochs | It throws away the evidence that keys have leaked. |
| Ignore a fork once the follower's own log has left that epoch | Its closing header may be the false one. Only the ledger can say. |
| Decide once, when the alarm is raised | A forger would wait for a restart, when the follower has yet to ask the ledger. |
| **Keep the fork's epoch with the alarm, and the newest settled closing header in a file** | Chosen. A follower on the winning side of a real fork also resumes by itself after the next change of committee. |

Repeats are now recognised within one epoch only. Otherwise a harmless alarm would have hidden a later fork of the same kind by members with the same numbers.

A client of the SDKs still stops at a rival closing proof, as it does not follow what is settled. The threat model says so.

## What held

| suspicion | how it was checked |
|---|---|
| The contract takes a transaction that `Inbox` cannot decode, which would stop the log for good | Read side by side: flags, lengths, the 6 MiB and the count agree. |
| The assembly of SHA-512, Ed25519 and the keys reads or writes out of bounds, or departs from ZIP-215 | Read. The cases from `ed25519-zebra` and `crates/proof` were replayed with new seeds. |
| An early certificate passes as final; a signature at infinity; keys that sum to infinity | Read. The two kinds sign different messages, and y = 0 is refused. |
| A settled transaction is forced after members have forgotten its id | Read. They forget by the close of a round that the settled log has absorbed, and every later round refuses that expiry. |
| A round that forces nothing needs no data, and so gets past L10 | Read. A block lacks its round until a copy comes from the member's own node, or under a QC. |
| A poster restarts while the settled header is a closing one | Read. That checkpoint begins like any other. |

L11 adds nothing to its known issue. The archive's faults had been tested mostly without load, and a watcher's node had never been taken down. Both now have tests with paying clients.
A node's answers have a fuzz target, and proofs with a round's digest have vectors in three languages.

## A wrong guess

We expected the trouble in the contract's assembly. The worst fault was one `if` in the poster, and needed no key at all.

## Latency

[Ethereum costs under 3%](3141-the-results-before-0-3-0.md#on-ethereum) at 40,000 a second, although rounds of 4 s make members absorb them 180 times as often as on the main network.
