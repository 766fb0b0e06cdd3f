# 075: Assume AVX2; little else saves CPU

We want 10 µs of CPU a transaction at 40,000 a second. Without IFMA, 31 members on one machine took 19.4.

## Where it goes

`perf record -a -F 499` for 4 s of `larkspur bench --seconds 9 --round-seconds 2`, on the machine of
journal 074. Shares of all 32 cores, added up by hand from the largest symbols:

| | % |
|---|---|
| Ed25519: square roots, to decompress keys and signatures | 17 |
| Ed25519: the batch's sum, scalars and SHA-512 | 18 |
| the kernel, for members: sockets and wake-ups, and 1 for the disk | 13 |
| BLS | 6 |
| SHA-256, copying and allocating, AES | 7 |
| the rest of the members | 13 |
| the load, with its checks of every answer, and other work | 4 |
| idle | 22 |

With `--topology continent` the proxy takes 7 more, nearly all in the kernel. Ed25519 alone is 9 µs a
transaction, so the target is out of reach on this processor while f+1 members check each signature.

## What we tried

`--seconds 7`, alternately. Each of the last two rows changes only the third.

| | CPU a transaction, µs | wait |
|---|---|---|
| as it was | 19.7, 19.1, 19.5 | 89/138, 85/128, 86/122 |
| **`-C target-cpu=x86-64-v3`** | 18.8, 18.5, 18.8 | 80/115, 80/112, 81/114 |
| and thin LTO, with one codegen unit | 18.8, 18.2, 18.5 | 89/134, 76/109, 79/112 |
| checking threads at nice 10 | 18.5, 18.6, 19.0 | 82/113, 78/110, 79/113 |
| `--set link_threads=1` | 17.6, 17.6, 17.9 | 78/120, 75/108, 77/110 |

We kept the second row, in `.cargo/config.toml`. LTO's gain is within the noise, and its build took 163 s
against 98. One link thread is cheaper, but see journal 008.

We expected checks to be holding up votes across a continent, where they have time to spare. So a trial
build gave them threads of a lower priority. With `--topology continent`:

| checks run | wait |
|---|---|
| as they do | 192/251, 203/267, 194/254 |
| at nice 10 | 196/255, 198/259, 194/257 |
| at nice 15, and members at 5, below the proxy | 188/246, 191/267, 191/253 |
| only on idle cores (`SCHED_IDLE`) | 450/975, 244/426, 234/339 |

They have less time to spare than we thought, and we changed nothing. Commonware's library, built for
AVX2, was still the slower: 21.9 µs, in one run.

## What we could not try

The entry member has already taken those square roots, and could send them along. Checking one takes a
few multiplications, so that could save up to a fifth of a member's CPU here. Neither library lets a point be
made from its coordinates, and we do not write curve arithmetic of our own.

We had no quiet machine with IFMA, so we do not know what the kept change saves there.
