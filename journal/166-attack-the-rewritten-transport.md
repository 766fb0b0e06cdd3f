# 166: Give buffers few sizes, and say that 2 GiB is not a bound

## The problem

[Journal 165](165-leave-the-http2-library-nothing-to-keep.md) replaced the HTTP/2 server. Someone who had not written it attacked release builds
from one address without a token, beside a light client at another. The machine had 32 cores, and a load average of 35 to 200.

## What broke

**The allocator's pages took a member to 2,319 MiB, with nothing charged.** Each of 11,800 connections sends all but the last byte of a frame. The
buffer had the frame's size, and fitted in the 32 KiB that a connection has free. The attacker then finishes all frames but one in each of the
allocator's pages, and goes on to the next size. Header values and entries of our HPACK table allowed the same.

**A client could fill the disk with logs.** `h2` warns of each answer to a PING that it never sent, and the connection stays open. The ledger wrote
229 MB in 3 s. Two other warnings came once for each connection.

**Trailers that did not end their request** were accepted without end. They are malformed, and now close the connection.

## What we chose

An unfinished frame or header block has a buffer of one size. The HPACK table is one buffer, and so are a request's path and values. Those and unread
data grow by powers of two. Our programs do not log what `h2` and `rustls` say, unless an operator asks.

| attack | server | connections | before, MiB | after, MiB |
|---|---|---|---|---|
| Unfinished frames of each size | member | 11,800 | 2,319 | 983 |
| Header values of each size, with table entries to hold their pages | member | 7,000 | 975 | 497 |
| Each size that is left: frames, messages and TLS records | member, with TLS | 11,800 | | **2,168** |
| | member, with TLS | 4,000 | | 949 |
| | member | 11,800 | | 1,860 |
| | follower | 9,900 | | 1,444 |
| | ledger | 1,950 | | 566 |

The servers were idle, and the members had `warm_memory_mib = 16`. So **the target of 2 GiB is still missed at a member with TLS**, and the threat model says so.

## Options that we did not build

- A lower default for `max_connections`. The waste follows the number of connections, but 12,000 is a capacity that we offer.
- Charge a connection's first 32 KiB. Each size could then fill 256 MiB, and not 640. Idle clients would compete for memory.
- Close the heaviest address's connections when the process's resident size passes a limit. Only this would be a bound. But a member never
  returns memory to the system, and its own load counts too.

## What held

- Fourteen floods of cheap frames and header blocks, with and without TLS, and four against TLS itself. The light client's p99 rose by at most 25 ms over the control before it.
  No flood took more than 1.6 cores.
- Four million frames in mutated sessions, at a member, a follower and the ledger, before and after the changes. Nothing panicked, and each session answered a PING or was closed.
- gRPC's C library and Node, with hundreds of calls at once, padding, trailers, small tables, slow reading, cancelling and large requests. They lost no call.
  Each of 200 calls in progress was answered after SIGTERM, and after another call's garbage.
- The earlier attacks with bad tokens, on a returning client, on the ledger's proofs and on the account of zeros, and the source that replays the log slowly.

## The replaced tests

We planted faults to compare five removed tests with their successors. Four faults passed all of the server's tests: PUSH_PROMISE reached the library, an interrupted block was
forgotten, padded or prioritised blocks reached the library unchanged, and our table was not charged. The tests in `frames.rs` now catch each.

## What we guessed wrong

Our first change put a request's values in one buffer, and charged it to the call. But the library's table for responses keeps any value that a response quotes,
and with it the whole buffer. The charge now stays with the buffer.

## Afterwards

We kept 12,000 connections, and now state 4 GiB. Another reader attacked `8f54ede` with strides, held look-ups, the `certificate` field and the headers of G22. Nothing panicked or stopped, and the worst attack above reached 2,036 MiB.
The machine was too busy to judge the 50 ms for submissions. Two addresses that read old headers from the ledger raised the median look-up from 6 to 708 ms, as one turn builds 1 MiB of headers. That is not fixed.
