# 1417. An audit of what a reader may believe

Whoever is told that a file is valid may believe all of it. We read what `verify` checks of each kind.

| file | what proves its fields |
|---|---|
| Pre-confirmation | The certificate covers the header, the path covers the id and the position, and the id and the signature cover the transaction. |
| Settlement proof, forced proof, forced receipt | The ledger's signature, or the user's node, covers the round or slot. Paths cover the rest. They hold no payload, and the output says so. |
| Absence proof | The ledger signs the round and the id, and the sender the transaction. |
| Evidence | Both certificates. Names come from the committee of their epoch. |
| Closing proofs | Each by the committee before. Those from before the pinned epoch are not listed, and are refused if there is nothing else. |
| Receipt | It is made again from its three proofs, and compared field by field. Unknown and repeated fields are refused. |
| The API's JSON | Likewise. The stage `posted` is documented as showing only a final certificate. |
| Several files | All must be valid, and of one kind of subject. An absence proof must be alone. |
| A wallet's proof | As above, and its id must be the attempt's. |

## What it found

- A file's kind was itself a claim that nobody checked ([1409](1409-bug-verify-passed-a-closing-proof-as-a-receipt.md)). So was the name of a wallet's proof ([1407](1407-bug-four-wrong-turns-in-wallets.md)).
- JSON with a forced slot's proof and a `position`, but with its `stage` deleted, verified. Nothing then told a reader that the position was a bound. It is now refused: `json_that_gives_a_forced_slot_as_a_position_must_say_that_it_is_one`.
- `verify` could not read a `.lkcp` file of over 1 MiB, which `--closing-proofs` takes. Both now have one limit. No test shows this.

`settle` checks a pre-confirmation's id, payload and position, but not its certificate or its transaction's signature, as a settlement proof rests on neither.
