# 063: Choose the signature library by the processor

Checking signatures is a member's largest cost. Only a library that keeps ZIP-215 will do, as a batch
must give the answer of single checks. We compared `commonware-cryptography-curve25519`, which has code
for AVX-512 IFMA, with `ed25519-zebra`, which uses AVX2. We timed no third.

`cargo bench -p larkspur-protocol --bench batch_check`, in µs a signature. In the mixed rows every
other signature is by one of four keys; both libraries merge the terms of one key. The EPYC's figures
are the median of three runs on a quiet machine. The Xeon's are one run on a busy one.

| processor | library, senders | 1 | 4 | 16 | 64 | 256 | 2,048 |
|---|---|---|---|---|---|---|---|
| EPYC, no IFMA | Commonware, strangers | 48.7 | 49.2 | 41.5 | 35.0 | 27.7 | 23.8 |
| EPYC, no IFMA | Commonware, mixed | 48.6 | 49.1 | 37.8 | 29.1 | 20.9 | 17.8 |
| EPYC, no IFMA | Zebra, strangers | 54.3 | 29.5 | 24.5 | 23.1 | 21.7 | 19.0 |
| EPYC, no IFMA | Zebra, mixed | 54.0 | 29.6 | 20.6 | 17.1 | 14.8 | 12.8 |
| Xeon, IFMA | Commonware, strangers | 21.0 | 21.5 | 10.5 | 8.3 | 8.9 | 6.8 |
| Xeon, IFMA | Commonware, mixed | 21.1 | 18.6 | 11.0 | 10.6 | 7.5 | 4.9 |
| Xeon, IFMA | Zebra, strangers | 55.8 | 28.4 | 26.2 | 22.3 | 21.4 | 21.3 |
| Xeon, IFMA | Zebra, mixed | 50.5 | 27.7 | 19.8 | 17.2 | 17.1 | 14.7 |

A member uses Zebra on x86 without IFMA, and Commonware elsewhere. We have not timed either on ARM.
`crates/protocol/tests/batch_check.rs` holds both to the published vectors and to ZIP-215's 196 cases,
on any processor. What a client pays to verify, cold and warm, is in journal 033.
