# Write the Python verifier from the specification

## The problem

A specification is only known to be enough once somebody has built from it. So the Python SDK was
written from `docs/spec/formats.md`, the vectors, `docs/integrate` and the `.proto` files, without
reading `crates/proof` or `crates/client`.

## Where the specification fell short

The verifier passed every vector on its first run. The gaps were in JSON, and in what a client must
make of answers. To find the first kind, fifteen committee files were given both to
`Committee.parse` and to `larkspur verify`.

| place | what was missing | mended in |
|---|---|---|
| The committee file | What JSON parsers disagree on. Python took `-0` and half of a surrogate pair, and Rust did not. Nothing spoke of `1.0` or a byte order mark. | formats.md 3 |
| The committee file | Whether Ed25519 keys and URLs are checked on loading. They are not. | formats.md 3 |
| The committee file | Rust took an array where the page asks for an object, as serde does by default. The page was right. | `crates/proof`, and a vector |
| Batches | Whether left-over bytes or a wrong hash is found first. | formats.md 8 |
| Following | What it means when certified neighbours do not follow each other. | formats.md 6 |
| Vectors | That `entries` leaves void slots out, and the order of `signers`. | formats.md 11 |
| Refusals | How many make one believable, and which leave the outcome unknown. `expired` is marked "never", but may follow a success. | api.md |
| Streams | Whether the code that ends a stream refuses what is unanswered. | api.md |
| Feeds | A feed from a position cannot be checked from its first header alone. This SDK starts by height. | api.md |

## Libraries

| need | option | result |
|---|---|---|
| Ed25519 | PyNaCl | Signs in 33 us. Rejects all 17 valid ZIP-215 vectors, so a customer could hold a payment that members sequence and the merchant refuses. |
| | **py-ed25519-zebra-bindings** | Signs in 54 us, verifies in 55 us, and passes them all. It does both jobs, to save a dependency. |
| BLS | **py-arkworks-bls12381** 0.5 | Hashes to G1 as RFC 9380 says. The SDK encodes each point again, to require the canonical form. |
| Transport | **gRPC** | One stream a member keeps order, and carries a certificate once a group. HTTP would take a request and a certificate for each transaction, and was not built. |

## Measured

With `timeit`, the best of three, on a machine with twice as many runnable threads as cores:

| work | time |
|---|---|
| Load a committee of 13 | 44 ms |
| Verify a pre-confirmation with its transaction, 9 signers | 2.9 ms |
| The same, with the certificate remembered | 81 us |
| `SenderKey.sign`, 130 bytes of payload | 49 us |

`market_maker.py --rate R --seconds 3` against `larkspur dev`, one run each, on that machine. It signs,
submits, verifies and follows in one process, and every quote was confirmed.

| R | CPU of the whole process | median wait |
|---|---|---|
| 1,000 | 1.9 s | 43 ms |
| 5,000 | 3.9 s | 104 ms |
| 8,000 | 6.5 s, so it fell behind | 119 ms |

That is about 0.2 ms a quote, or 4,000 to 5,000 a second for one process. Beyond it, use several, or Rust.

## What went wrong

`wait_settled` asks the ledger by id and then by position. At first a failure of the one skipped the
other, so a contradiction at the position could go unseen. A scripted ledger showed it.
