# Read the log over several connections

## The problem

On real machines the settled log was read at 24 to 27 MB/s over a round trip of 80 ms ([050](050-audit-from-the-documents-alone.md)).
It grows by 15 MB/s at 40,000 transactions a second, 150 at 400,000 and 380 at a million, and must be read several times as fast.

27 MB/s is 2 MiB a round trip, and our HTTP/2 window was already 8 MiB. Linux limits a socket's send buffer to 4 MiB by default, and counts its own overhead in that.
We infer that this was the limit, and did not observe it on those machines. Our delaying proxy hides TCP's window, so we gave it one of its own.
With 2 MiB, a plain sender gets 25 MB/s, and so did every feed. With 32 MiB the feeds got only about 75 MB/s, a little under one HTTP/2 window a round trip.

## Options

Only the last was built.

| option | verdict |
|---|---|
| A larger HTTP/2 window. | It gains nothing until TCP's is larger. |
| Larger socket buffers. | A process cannot exceed the system's limit, and they are memory that no stranger is charged for. |
| Ranges of batches, from the ledger's `Read`. | Members do not serve it, and a range cannot follow a growing log. |
| **Several feeds, each with every n-th batch.** | Chosen. It is one field in the request. Each is an ordinary feed on an ordinary connection, so no limit on strangers changes. |

A member has only 64 feeds, so the SDK takes as many as the log's growth and its backlog call for, and at most 16. A reader in sync at 40,000 a second keeps one.
It halves the number when a server refuses, or when its own link is too slow to finish a batch on each. It verifies batches side by side, and delivers them in order.
`larkspur check` starts with 16, and halves on a refusal.

Members already spread posts and catching up over four connections, which carried under 100 MB/s. They now use up to 16, and may have 64 MiB of posts unanswered.
Each call takes the first connection with the fewest calls, so that a light load stays on one that is warm. The ledger's reserve for each member grew to match, from 64 to 96 MiB.

## Measurements

The two builds alternated: "harness: measure readers and posts over a long round trip, with TCP's window modelled", and its child, "feeds: read a distant log over several connections, since one carries only a TCP window in a round trip".
Other work kept the load average between 29 and 124 on 32 cores, so the slower runs say little. One run of the parent was killed when the machine ran out of memory, and we added a pair.
[The raw results](3141/readers.jsonl) have the flags. Each figure includes the start on one connection, which is a tenth or more of so short a run.

    cargo run --release -p larkspur-harness --example readers -- --rate 400000 --megabytes 600 --seconds 3

| MB/s, in each run | 40,000 a second | 400,000 a second | a million, with a window of 32 MiB |
|---|---|---|---|
| The SDK's settled feed, from the ledger | 25, 25, 25 → 254, 262, 264 | 24, 24, 24 → 242, 308, 303, 311 | 78, 78, 76 → 606, 566, 448 |
| The SDK's feed from one follower | 24, 24, 24 → 272, 124, 285 | 23, 24, 24 → 107, 285, 298, 298 | 73, 76, 56 → 460, 513, 129 |
| The same, with four sources | 23, 23, 23 → 284, 253, 286 | 21, 21, 22 → 206, 292, 294, 298 | 71, 71, 71 → 597, 569, 400 |
| `larkspur check` | 25, 25, 25 → 243, 143, 274 | 25, 25, 25 → 193, 287, 304, 287 | 74, 77, 75 → 493, 607, 216 |
| A member's reads from the ledger | 87, 95, 92 → 150, 145, 150 | 99, 101, 101 → 144, 150, 152, 152 | 467, 465, 474 → 495, 484, 447 |
| A member's posts | 84, 87, 87 → 162, 208, 205 | 90, 94, 87 → 97, 175, 200, 236 | 233, 241, 195 → 387, 360, 208 |
| A plain sender, one connection | 25, 25, 25 → 25, 25, 25 | 24, 25, 25 → 24, 25, 25, 25 | 376, 392, 387 → 398, 403, 383 |
| A plain sender, 16 connections | 400, 393, 402 → 397, 389, 400 | 393, 396, 401 → 375, 401, 397, 396 | 1,197, 1,763, 1,371 → 1,067, 1,646, 1,241 |

An earlier series, before a change to the server and at a load average of up to 178, was cut short after three pairs at 400,000 a second.
There the settled feed went from 23, 24 and 25 to 147, 303 and 167, and the feed from one follower from 17, 23 and 24 to 56, 291 and 113.

We also ran a follower of a live committee at 60,000 a second for 12 s, once, on loopback. It opened three more sockets as the load began, and kept that number.

## What is left

- **Sixteen windows are 400 MB/s.** Several times a million a second needs larger buffers at the server. Even then we saw at most 607 MB/s, on a busy machine, and did not profile it.
- **A member asks for eight runs of batches at once,** so it uses only eight connections. It also abandons a run after 3 s, which 16 batches of over 4.7 MB exceed on one.
- **Posts** wait for their answers, so 16 of them fill about half of 16 connections. A larger window would need a larger reserve at the ledger.
- **A reader that is far behind changes its source every 1.25 s,** and makes its connections anew. The proxy has no slow start, so real links will lose more by that than the table shows.
- **A follower's own indexing and disk** were not timed. Nor were the Python and TypeScript feeds. They set no window of their own, and their CPU limits them to about what one connection carries.

## What real machines showed

We took the change to members' posts and catching up out again. On 31 machines at 250,000 a second, 8 s of load had not settled 15 s later in two runs of three, which never
happened before. With 16 posts sharing a link, the first of them is slow, so the ledger's head stands still and other members take turns at posting too. One run logged over 30 turns, where
four connections had needed one. The proxy gives each connection a window and has no shared link, so it could not show this.
