# A stream goes back, and never skips

## The problem

[Signed order](610-a-transaction-names-the-one-that-it-follows.md) keeps a transaction from passing its predecessor. A client still has to get thousands of them through a failover, and the
simulator's clients showed two traps. If it gives one up and begins a new chain, whoever saw the old one can submit it behind the new ones. And a chain that names a transaction which no member took is refused for ever.

## Options

These were reasoned about, and only the last was built.

| option | verdict |
|---|---|
| Wait for each confirmation | Safe, and 20 a second. It is what a stream does over HTTP, where requests overtake each other. |
| Route each transaction by itself, and retry `out_of_order` | Hedges scatter a chain over members, and each piece costs a round of consensus to be refused. |
| Send each where its predecessor is | Under steady load the predecessor is always still at the old member, so everything is refused once, for ever. |
| Begin a new chain once the old one has expired | Rests on the client's clock, and silently leaves a hole: a cancellation without its order. |
| **Go-back-N, and break** | Chosen. Only the oldest is routed, and the rest follow it. If one ends unconfirmed, nothing more is sent. The log has a prefix of the stream. |

One more rule removed several special cases: **a transaction that does not name the one before it waits until all before it are confirmed.** So signing needs no news of confirmations, and can
run ahead, as the load generator's does. It names the predecessor unless that is too old or the payload is too large. Saved transactions can be sent again after a crash with no other state.

## What failed

On the router's model of 31 members, at 10,000 a second:

| draft | symptom | change | after it |
|---|---|---|---|
| Only the link's window limited a stream | With members that hold 500, the whole backlog was offered to each in turn: 3.3 copies of each transaction. | A window for the stream, which a refusal halves. | 1.9 copies |
| A stream took any member that was not banned | A member that sequences nothing is soon trusted again, since it can confirm a copy. With ten such, the worst wait was 2,260 ms, with 1.70 copies. | A stream avoids the last f members that it found late. | 859 ms, 1.34 copies |

Each was measured without the other, and neither changes the other's case.

## Numbers

The worst wait on that model, while ten members in turn fail under the stream, is 339 ms if they are killed, 459 if frozen, and 699 if they send heartbeats and nothing else. It is under 180 with no fault.

Four real members and their client shared four cores, in a development build, on a busy machine. Each row is one run, so the latencies show only that nothing collapses.

| load | faults | confirmed | out of order | p50, p99 in ms |
|---|---|---|---|---|
| Python `send_all`, 2,000 a second | two rolling restarts | all 50,000 | 53 | 50, 390 |
| Python stream, 2,000 a second | the same | all 49,996 | 0 | 54, 599 |
| TypeScript stream, 4,000 a second, up to 2,169 in flight | the same | all 100,000 | 0 | 65, 560 |
| `bench`, 6,000 a second, 70% `ordered` | two kills, a pause, a partition | all 143,219 | 0 | 57, 234 |
| The same trace with `submit` rows | the same | all | not measured | 57, 365 |
| `bench`, 6,000 a second, all `ordered` | `reverse-streams` | all 90,000 | 0 | 52, 117 |
| The same | `ignore-clients` | all 90,000 | 0 | 45, 109 |
| `bench`, one stream of 300,000 in 0.9 s | none | all | 0 | 2,742, 5,018 |

## What is left

A stream uses one member at a time, so it gets one lane's share, and stays with a farther member for as long as it is never idle.
The TypeScript and Python streams judge lateness by a timer, so in a stall of the whole committee they send everything again, up to every 2 s.
