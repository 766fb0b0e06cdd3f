# 3201. Bug: one call with no key aborted the ledger

**Found by** an independent tester.

**How it showed.** A `Witness` call of under 200 bytes, with a draft whose signature was empty, aborted the ledger with an overflow. It needed no key and no token.

**Cause.** `LedgerSignature::verify` gave the error `RetiredKey` for two things: a true signature that is dated too late, and one for which it knows no key, which it had not checked at all.
The ledger took both for the first, and went on to compare the draft with its files. A draft that ends at `0:0` made it read round 0.

The same path had a second fault, which the tester suspected and our test confirmed. The ledger copied the rank of such a draft into the next that it signed, so one Byzantine member could get a draft that outranks all others in a later catch-up.
A true retired key could do both, by dating its draft early.

| option | |
|---|---|
| Give the unchecked case another error | The codes are pinned by the vectors of three SDKs, and a retired key could still do the same. Not built. |
| **Answer with a type, and ignore dates** | Chosen. |

**Fix.** `signed_by` gives `SignedBy::PresentKey`, `RetiredKey` or `Unchecked`, and takes no date. The check by date is private to the formats that are history, so no node can use it for a draft, slots or a start number.
The ledger refuses a call with an unchecked signature. It disowns a retired key's draft without reading it, and such a draft never enters the `Call` that the rest of the service sees.
A retired key's round or receipt is only compared with the directory, and no longer counts as released. Reading round 0 is an error.

**Cost.** A member that has been away since before a retirement, and still holds a draft, is told to forget it. It then fetches its backup again, and does not vouch in that start of the ledger.

**Tests.** `a_signature_that_no_known_key_can_have_made_is_refused`, `a_retired_keys_draft_is_disowned_unread`, `the_ledger_does_not_copy_the_rank_of_a_retired_keys_draft_into_its_own`.
