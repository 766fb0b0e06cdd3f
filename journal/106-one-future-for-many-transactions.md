# 106: In Python, one future for many transactions

## The problem

The Python SDK already used asyncio and the gRPC stream, but `bench.py` measured 4,357 submissions a second, or
239 µs each. It verified every signature that it had just made, and each submission had its own timer.

## Two designs

`sdk/bench.py`, four members, three runs on an AMD EPYC of family 25, in thousands a second. The raw reports are
in `journal/3141/sdks/`.

| | signing included | signed beforehand |
|---|---|---|
| 1. Make each submission cheaper (`ae1ee1b`) | 12.2 to 12.9 | not measured |
| **2. `send_all`: one future and one timer for many** (`c098995`) | 8.9 to 21.1 | 46 to 68 |
| 2, with a second process that signs | 18.6 to 20.9 | |

The first signs with libsodium (16 µs on our faster machine, against 29 with `ed25519-zebra`), skips the check of
its own signatures, and shares timers and the top of neighbouring Merkle paths. The second leaves the common case
no state machine at all. A transaction that is refused or late is handed to an ordinary `Submission`.

## The bottleneck

On that processor a signature takes 28 to 31 µs of the 50 that the target allows, and all the rest takes 15 to 22.
Verifying a file offline takes 71 to 101 µs, mostly for the sender's signature. Neither can leave the interpreter's
thread. PyNaCl releases the global interpreter lock, but only for one signature, and must then win it back: beside a
busy thread, four threads made 3,000 signatures a second. Verifying in one to six threads gave 13,000 to 15,000
a second, whatever their number (at a load average of 40). We found no package that signs or verifies many in one
call. An extension of our own would, but users would then need a compiler, or we a wheel for each platform.

## A storm of hedges

The second design's runs differed by more than a factor of two. A sender that signed for 10 ms between yields gave
the event loop one turn, and reading one response takes several. Answers waited unread for over 500 ms, so the
client sent nearly everything again. With signing slowed to half speed, and 80,000 transactions:

| | hedge timers fired | a second |
|---|---|---|
| yield once | 75,103 | 10,606 |
| **yield twice for each millisecond that the loop was held** | 0 | 13,725 |

Relayed transactions had their signatures checked while answers were read, with the same effect. They are now checked
before they are sent. The tests missed this because they assert outcomes, and a needless hedge changes none.
