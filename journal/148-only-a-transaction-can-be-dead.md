# Only a signed transaction can be proved dead

## The problem

The ledger proved the absence of any id ([080](080-prove-a-transaction-dead.md)). Nothing has a mistyped id, so with one wrong digit in
the id of a settled payment, `larkspur fate` said "you may sign a replacement". `status --wait`, the three SDKs, and `verify` of a proof
fetched by hand did the same. One wrong bit in a saved transaction gives it another id too, and had the same effect.

`GET /v1/absences/{id}` also answered 200 for a pre-confirmed payment whose batch was not yet posted. That proof did not verify, but a
client that went by the status would have paid twice.

We had guessed wrong in 080, where the ledger "signs only a fact" and leaves the judgment to the verifier. We had met one relative of
the fault, another network's id ([135](135-two-false-proofs-of-absence.md)), and had fixed it only for callers who gave the whole transaction.

## Options

| option | why not |
|---|---|
| A checksum in the written id | Every id in every API changes. It does nothing for a damaged file, or for the correct id of another network. |
| Only `fate` refuses an id | The HTTP API and `verify` would still say dead. |
| Keep the request by id, and refuse until both conditions hold | An id does not show the ledger-only flag, so a withdrawal could not be proved dead while the committee is silent. |
| **The request and the proof hold the signed transaction** | Chosen. The sender's signature is the checksum, and it covers the network too. |

The ledger and the verifier now share one test of whether a round is late enough, `RoundHeader::decides`. So the ledger answers
only with a proof that verifies. An id can still show that a transaction has settled.

## What it costs

The proof is now version 2, and grows by the transaction. The ledger checks one more signature for each request. Asking shows the
transaction to the ledger and the network, which could force one that was never sent and has not expired: its fate is then settled, which is true.
A sender who has lost the transaction can never prove it dead, so it must be [saved before it is sent](147-save-before-sending.md).
