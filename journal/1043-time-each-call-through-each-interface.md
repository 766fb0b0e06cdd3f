# 1043: Timing each call through each interface

Four members and the client shared three cores of a busy machine, whose speed varied by a factor of two. Old and new were run alternately.

## What the timings showed

One transaction at a time took 32 to 40 ms through every interface, with 64 bytes or 64 KiB: HTTP, Python, TypeScript, the command line, and the wallet with its syncs. That is the committee's pace.
The Rust SDK was timed only through the command line. The gaps were in bulk, and in TypeScript's pairings.

| call | before | after |
|---|---|---|
| Plain HTTP, transactions a second | 1,103, on 64 connections | 15,561 to 20,989, in posts of 500 |
| TypeScript over HTTP, 2,000 at once, a second | 419 to 470 | 2,792 to 4,003 |
| TypeScript over gRPC, 20,000 at once, a second | 8,142 to 10,631 | 9,105 to 10,783 |
| TypeScript, a new certificate on the calling thread | 24 to 42 ms | 9 to 12 ms |
| TypeScript, the first `Committee.parse` of 31 members | 1,797 to 2,001 ms | 205 to 236 ms |
| TypeScript, importing the package | 138 to 206 ms | 261 to 349 ms |
| Python, reading 40,000 entries, now [in parts](1040-a-feed-tries-a-rival-beside-its-source.md) | 1.16 to 1.34 s | 1.26 to 1.51 s |

## The worst gap: many transactions over HTTP

A browser opened a connection for each transaction. Members now take a list, and the SDK puts all that is submitted in one turn of the event loop into one. The first of a turn
still goes at once and alone, so that a single payment waits for no timer, which a browser slows in a hidden tab. Each answer is a whole pre-confirmation, as from a single post.
Sharing headers would halve the bytes, but a script could then no longer hand an answer to `larkspur verify`.

## Loading a committee

The target was 150 ms, set when the old code took 1.1 s. **It was missed on this machine**, where the old code took 1.9 s. The ratio of 8.6 would give 130 ms where that takes 1.1 s, which we have not seen.

Node now uses mcl's WebAssembly on the calling thread too, and checks all proofs of possession as one product of pairings with random weights. Every point still has its subgroup and its encoding checked.
Browsers are unchanged. For 31 members, the best of eight runs of each part:

| part | ms |
|---|---|
| Miller loops | 73 to 81 |
| Decoding keys, and signatures | 27, 19 |
| Hashing to the curve | 23 |
| Weighting hashes, and signatures | 14, 4 |

| option | gain | why not |
|---|---|---|
| Miller loops two at a time | 5 ms | Too little. |
| All at once | 19 ms | The package does not export that function, and we would have to use its heap ourselves. |
| A new asynchronous `load` | It spares `require`, and the slower import | Existing programs, and every change of committee, would still block for a second. |

mcl can only be loaded asynchronously, so the package now has a top-level `await`. It keeps its curve and its subgroup checks in global state, so the SDK loads a copy of its own.
