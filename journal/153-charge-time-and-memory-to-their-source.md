# 153: Charge time and memory to their source

## The problem

[Journal 090](090-one-fairness-policy.md) divided connections, feeds and buffers among addresses. An attack on `99910d6`, from one
address with no token, went around it: nothing divided time, and the libraries kept memory that nobody was charged for.

| attack | on `99910d6` | now |
|---|---|---|
| Empty transactions at a member | Others' p50 from 9 ms to 8 s, and `/livez` with it | 7 ms, and 1 ms |
| 1,500 feeds from a large batch, at a follower | 4.9 GiB | 107 MiB |
| Look-ups at the ledger, 100 kB/s | Proofs time out | 8 ms |
| Posts of empty entries | 1.8 GiB | 688 MiB |
| False certificates at a watcher | 36 of 40 honest requests refused | None refused |

## What we chose

One rule in `crates/api`: time and memory are charged to their source before they are spent, and garbage ends a connection.

- A connection and all its calls are one task. It is polled only while its address has a positive balance of time, by deficit round robin.
- Work on other threads goes through one function, which gives an address at most half of them.
- Unread input, the transport's tables, and `tonic`'s last buffer are charged. A message's fields are counted before it is decoded.
- The server closes a connection whose request was refused as garbage. Handlers do nothing, except inside a stream.

That replaced the log's turns at the disk and its two readers, the ledger's three kinds of threads, a watcher's 256 places and
its limit on bodies, the limit on transactions in a request, and the timer for streams that are backed up.

The system test `ports` compares each server's routes with a table of attacks, so an endpoint without one fails the build.

## Options that we did not build

- A price list in bytes or requests. Each endpoint would need a price, and a wrong one is the next attack. Measured time needs none.
- A fixed rate for each address. It would cap an honest client on an idle server.
- Ending a connection for a bad signature. A service that passes on its users' transactions would lose them all for one.

## What we measured

`cargo bench -p larkspur-member --bench gateway`, alternately, on a busy machine. CPU for each transaction, in µs:

| offered a second | `99910d6` | with the rule |
|---|---|---|
| 1,300 | 74.6, 82.5 | 84.3, 80.4 |
| 8,000 | 32.3, 29.4 | 30.4, 31.7 |
| 62,000 | 15.3, 14.9 | 15.5, 16.1 |
| 400,000, on one connection, with most refused | 3.7, 3.6 | 3.7, 3.8 |

We made three runs of the attacks ([journal 725](725-one-table-for-one-commit.md#ports-under-attack) has a later one). The first had its data on a shared disk, and the
others in memory. Before the second we changed the accepting of connections, charged the table of calls, and shortened a forger's turn. Before the
third, honest transactions began to go ahead of a forger's ([journal 154](154-three-ways-past-fair-admission.md)). After it, a watcher stopped
waiting for its verifier while another request has it. We have no run on a quiet machine.

## What we guessed wrong

- We accepted only 32 connections in each round. An address that connected and hung up then filled the kernel's queue, and others waited 316 ms.
- We took a connection with no calls to be small. After 256 calls each, 12,000 idle connections took 4.2 GiB, as the transport's tables never shrink.

## What is left

`tonic`'s reflection service reads requests in a task of its own, which is not charged. It can run only one answer ahead of the connection's turns.
