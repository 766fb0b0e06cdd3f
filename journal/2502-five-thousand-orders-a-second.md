# 2502. Five thousand orders a second

**The problem.** A wallet with a directory paid 190 to 350 a second, with five syncs for each. The target for [one without](2500-a-wallet-with-no-files.md) was 5,000, in Python and in TypeScript. TypeScript met it at once, and Python did not.

**The method.** `bench.py COMMITTEE orders 2 10000 -` in `sdk/python`, and `bench.js` with 4 in place of 2. Each call decodes a saved order with 256 bytes of payload, signs, submits, and verifies the proof. `orders` has 2,000 calls at a time, and `backlog` makes all at once.
The client had two cores, and four members had two others. The rest of the machine was busy, so equal runs differ by up to a half. Variants ran alternately, three times each: [the runs](2502/runs.txt), and [those of the last variant](2502/last-runs.txt).

| orders a second, worst to best | `orders` | `backlog` | plain `send`, for comparison |
|---|---|---|---|
| Python, as first written (v0) | 3,818 to 4,550 | 3,521 to 3,722 | |
| Only waking callers in groups (v1) | 4,541 to 6,801 | 3,997 to 4,724 | |
| Only the submission's own deadline (v2) | 5,153 to 8,373 | 4,120 to 5,590 | 8,515 to 12,090 |
| Both (v3) | 5,467 to 7,815 | 4,992 to 6,333 | 6,904 to 9,189 |
| **Both, and the first in line waits by itself (v4)** | **6,177 to 7,078** | **5,306 to 6,049** | 9,254 to 11,108 |
| **TypeScript** | **5,938 to 7,384** | **5,298 to 6,109** | |

- **The submission's own deadline.** With the garbage collector off, v0 paid 5,600 a second, so the cost was in objects that live until the answer. `asyncio.wait` with a timeout makes about a dozen. A submission has a coarse timer anyway, which now ends the members' turn.
- **Waking in groups.** Callers that waited for the event loop queued at a lock, which passes one in each turn of the loop. So 20,000 orders made 6,916 requests. Now 64 are woken at once.
- **A wrong guess.** We took the lock for the main cost, and it was the smaller. Its first replacement, "python: wake callers that wait to send in groups, from a task", also cost a program with one sending loop a fifth of its rate, by starting a task every millisecond.

**The command line** managed 140 to 150 submissions a second with 32 processes. One run each, of a development build that shared four cores with its members, and with a file written for each:

| command | count | seconds |
|---|---|---|
| `submit --lines` | 10,000 | 1.0 |
| `submit --lines` | 100,000 | 8.1 |
| `pay` | 20,000 | 2.0 |
| `receipt`, with the wait for a round of 2 s | 10,000 | 4.0 |

**What stands in the way.** Both wallets sign on the event loop, which is the largest single cost. In Python the pairing for each certificate is next, and in TypeScript the garbage collector.
