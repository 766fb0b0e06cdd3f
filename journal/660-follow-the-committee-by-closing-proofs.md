# 660. Verifiers follow the committee by closing proofs

## The problem

A verifier knew one committee file. A change of members would have made every new proof fail with `wrong_epoch`, and every old one fail under the new file.
Headers already had `epoch`, `opened_by` and `next` ([174](174-one-header-for-early-certificates-epochs-and-ethereum.md)), but no rule read them: a child of a closing header in the same
epoch verified, and the pair was no evidence. Verifiers are the slowest thing to upgrade, so they change first, before members can close an epoch.

## What a closing proof is

| option | why not, or why |
|---|---|
| A new signed message from the old committee | A second thing for members to sign, with its own rules for crashes and evidence. |
| The closing header alone, with the file fetched from anywhere | The fingerprint leaves out addresses, so anyone could redirect a client. |
| **The closing header and its checkpoint, which ends with the file and its length** | Chosen. The header already commits to the checkpoint, and a verifier reads it from the end, so a later protocol can change the front. |

The file takes 15 KB for 31 members and 49 KB for 100, and checking 31 proofs of possession takes 42 ms in Rust. So a closing header's checkpoint may have 128 KiB.
We had meant to raise the limit for all checkpoints, but a published vector rejects one of 32 KiB and a byte, and ordinary evidence stays smaller this way.

## The fingerprint

The first fingerprint interleaves names, identity keys and certifying keys. A contract would have to take and walk all of that, and could never be taught a new field.
Version 2 of the file hashes the network, the epoch, the parameters, one opaque digest and the certifying keys: 86 bytes and 96 a member. The protocol version and the ledger's identity are in the digest.
A published vector rejects a version 1 file that is relabelled as 2, so the rule is that `version` must agree with the presence of `protocol`.

## Picking the committee

We considered a trait over `Committee` and `Committees`, in about 200 calls. In its place, `Committees::of(header)` returns the committee that the existing code takes.
For an unknown epoch, `nearest` returns a committee against which the header fails as it always did, so every old vector keeps its error.

`of` refuses a header that cannot lead to its epoch's closing header. Evidence must not go through that, or the proof against a forger would be refused with the forgery.
Nor do settlement proofs: a verifier that a false closing proof has fooled can still hear the ledger.

## Whom a client asks

| option | what goes wrong |
|---|---|
| Everyone, at any unknown epoch | One Byzantine member makes every client call all members and the ledger. With a rate limit, it delays the true news instead. |
| **Whoever showed the epoch; and the ledger, unprompted** | Chosen. A false claim costs its author one request and its stream. |

The ledger is asked from the pinned epoch, and not from the newest known: a client that holds a false closing proof would otherwise never see the true one beside it.
The first call does not wait for the ledger, as confirmations must not depend on it. That leaves a client with an old file exposed for one round trip.

## What we got wrong

Clients first asked the ledger at its URL in the newest committee file. A test of rival closing proofs then hung: the false proof named another ledger, so the client never met the true one.
Retired keys could have done the same on purpose. Clients now ask at every address that the ledger has had.
