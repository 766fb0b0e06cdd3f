# 105: In Node, stream over gRPC, and sign and verify in worker threads

## The problem

The TypeScript SDK submitted about 130 transactions a second. Each was an HTTP request and two Ed25519
operations in plain JavaScript, and each new certificate blocked the event loop for 22 ms. The targets are
20,000 a second submitted and verified from one process, and the full feed at 40,000.

## Libraries

The best of three loops, in Node 20.20 on an AMD EPYC with AVX-512, at a load average of 6:

| library | sign | verify | ZIP-215 |
|---|---|---|---|
| `@noble/curves`, still used in browsers | 563 µs | 1,684 µs | yes |
| `libsodium-wrappers` (WebAssembly) | 33 µs | 80 µs | no |
| `node:crypto` (OpenSSL) | 26 µs | 76 µs | no |
| **`sodium-native`** | 14 µs | 40 µs | no |

libsodium checks the cofactorless equation, which implies ZIP-215's cofactored one. So we take its "yes", and
ask noble again after a "no". Without that second check the ZIP-215 vectors fail. The price is that a bad
signature costs 1.7 ms.

A certificate takes 21.9 ms with noble, and 4.8 ms with `mcl-wasm`. Noble still decodes the points and checks
their subgroups, so those rules have one implementation. `@chainsafe/blst` puts keys in G1, and ours are in G2.

## Two designs

`sdk/bench.py`, four members, three runs on an AMD EPYC of family 25, in thousands a second. The raw reports are
`journal/3141/sdks/ae1ee1b.jsonl` and `c098995.jsonl`.

| | sign, submit, verify | verify offline | read the stored log |
|---|---|---|---|
| 1. Sign on the event loop, and give each worker whole proofs | 14.2 to 18.3 | 13.6 to 15.6 | 30 to 39 |
| **2. `signAll`, one check of each certificate, a pipelined feed** | 31.0 to 37.9 | 24.3 to 28.3 | 55 to 68 |

The first is the commit "typescript: stream submissions over gRPC, and verify in worker threads with native
cryptography". It met the targets on the faster processor where it was written, and we wrongly took that for
enough. Signing was the largest cost on the event loop. Each of four workers checked every certificate, because
each had its own cache. The feed waited for one batch's check before it started on the next.

## What stayed

The feed stays on HTTP, so that Node and browsers share one reader. Both transports share one failover state
machine, and its tests run over each. The event loop decodes a proof again after a worker has checked it, so
that no objects have to be copied between threads.
