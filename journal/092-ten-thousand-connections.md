# 092: Refuse the newcomer, and serve ten thousand connections

## The problem

With more than 512 connections, a newcomer's trial saw a member's throughput fall to 77 a second.

At its limit the server closed the quietest connection of the address that had the most. A connection that
waits for its certificate is quiet. Its client reconnects, which closes the next quietest, and so on: the
clients evict each other faster than a certificate can be made. The member was busy, and answered nobody.

The tests missed it because their floods of connections were idle, and did not come back when closed.

## Options

`connections BINARY http 0 N limits.max_connections=512`, with N clients that each submit as soon as they are
answered. These are debug builds, one run each, at a load average of 15 to 30.

| at the limit | N | confirmed a second | closed unanswered a second |
|---|---|---|---|
| Within the limit, which was 12,000 in this run | 500 | 7,678 | 0 |
| Close the quietest (the commit before `13a9f8c`) | 600 | 2,067 | 12,963 |
| | 1,000 | **105** | 15,892 |
| **Refuse the newcomer, unless another address has more** (`13a9f8c`) | 1,000 | 7,941 | 9 |

Raising the limit alone would only move the collapse. Leaving connections in the kernel's backlog would
refuse nobody explicitly, and would let whoever came first keep everyone else out.

A connection beyond the limit is accepted, its request is answered `overloaded`, and it is closed. Up to 256
such connections are kept, for three seconds each. When more than 256 clients reconnect at the same moment,
some are closed without that answer: 0.9% with 488 clients over the limit, and none with 188.

## The limit

The default is now 12,000, so that 10,000 idle connections leave room for busy ones. An idle HTTP connection
costs about 24 KiB, and one with an open gRPC stream about 65 KiB
([the measurements](725-one-table-for-one-commit.md#many-connections)). Three things had to change for that:

- Choosing a victim scanned all connections. The pool now keeps them ordered.
- Each open call counted 32 KiB against 256 MiB, which allowed only 8,192 idle streams. A connection's
  first call is now free, since the limit on connections bounds those.
- A member whose hard limit on open files is too low would no longer have started. It now lowers
  `max_connections`, and warns.

We have not measured 10,000 connections with TLS, or across a real network.
