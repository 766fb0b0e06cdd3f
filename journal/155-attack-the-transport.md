# 155: Attack the transport

## The problem

[Journal 153](153-charge-time-and-memory-to-their-source.md) attacked every endpoint with a well-behaved HTTP client. We then attacked `7e381a4`
with raw sockets, from one address with no token, beside a light client at another. The earlier attacks no longer worked. Others did.
All runs lasted 3 to 16 s on 32 cores with a load average of 20 to 80, so a p99 is one of the worst few requests.

| attack on a follower's memory | connections | on `7e381a4`, MiB | now, MiB |
|---|---|---|---|
| A header block that never ends | 8,000 | 2,934 | 331 |
| Refusals that quote a 15 kB header, and are not read | 100, and now 400 | 793 | 501 |
| `:authority` added to HPACK's table between large frames | 700 | 748 | 211 |
| Calls that are answered before their request ends | 40, and now 1,200 | 103 | 559 |
| 440 short headers on an unfinished call | 11,000, and now 9,900 | 1,388 | 493 |

Each was uncharged, and cost from 140 KiB to 7.5 MiB for each connection. The second and fourth stopped near 800 MiB when we
tried more connections, as our attacker then had so many calls open that it was charged for those.

| attack on a member's time | a light client's p99 on `7e381a4`, ms | now, ms |
|---|---|---|
| Connect and hang up, about 25,000 times a second: on an open connection | 366, 401 | 17 |
| The same, on a new connection | 548, 604 | 34 |
| One TLS hello replayed at the port for peers, about 30,000 times a second: a submission | 430, 547 | 46, 46 |

With no attack, a submission's p99 was 16 to 107 ms.

## What we chose

The rule stays, and now covers these.

- A connection is charged for its longest header block, the buffers that its HPACK table keeps alive, the calls that the transport remembers
  having reset, and the heads of responses that the socket has not taken. A call is charged for its decoded headers. Calls that break HTTP/2's
  rules are garbage after 32, where the library allowed 1,024.
- Time that has no source yet is spent on a thread for each port. An address has at most 16 new connections on the network threads that have
  not had a turn. Peers' handshakes run on their port's thread, and the socket then moves to the links.

## Options

- Measure each connection's memory in the allocator, as time is measured. It would need no estimates, but it takes unsafe code and a header on
  every allocation in the process. Not built.
- Charge every connection for the most that the library can keep. That is several MiB, so a few dozen honest connections would fill the server. Not built.
- Accept with `tokio`'s listener on the new thread. It took 38 µs for each connection, the kernel's queue overflowed, and new connections
  waited 1 to 2 s. Sockets are now not registered until they are handed over, and one that is already closed is dropped at once.

## What did no harm

| attack on a member | the worse p99 of a status on an open and a new connection, ms |
|---|---|
| Rapid reset; floods of PING, of SETTINGS over 250 streams, and of unknown, PRIORITY and WINDOW_UPDATE frames | 10 or 11 |
| An HPACK bomb; windows opened a byte at a time; compressed messages, which are refused | 8 or 9 |
| HTTP/1.1 pipelining, and chunks of one byte | 11 |
| 10,000 streams that ask for heartbeats, and send forgeries | 9 |

Those figures are from `7e381a4`. After the changes the worst was 31 ms, for SETTINGS.

These did no harm at a follower: zero windows, a huge HPACK table for responses, slow heads and bodies, and TLS hellos, whole or unfinished. The most that we
could make it keep without charge was 86 KiB for each connection. A flood of `/metrics` left `/livez` at 6 ms.

A follower and the payments example caught up beside a source that replayed the log at its own pace, or 2.2 or 60 s late, and gave
their staleness meanwhile. With a source 1 s late, the follower stayed up to 1.7 s behind, which is in sync.

Honest traffic lost nothing: beside 10,000 idle connections from one address, of which none was closed, 60,000 of 60,000 transactions were confirmed.

## What we got wrong

One malformed transaction made a whole stream garbage. The audit sends a few among thousands of good ones, and found 22 of those unanswered when the
connection closed, which breaks P4. A stream is now garbage only once its malformed transactions outnumber the others by 32.

A third attack erased the charge for pinned buffers. The transport drops a header block whose stream depends on itself, while our copy of its table decoded it.
600 connections kept 1 MiB each, uncharged. We listed the ways to part the two tables, and a fourth attack found two more within minutes:
a PUSH_PROMISE, and an empty name at the end of a frame. Each took a server past 2 GiB with 640 connections. So we turned the rule round. The copy follows only a header block
that is one whole HEADERS frame, which is all that honest clients send. After anything else, a connection is charged the most that a table can pin.
Copying a library's state remains fragile. It would be better for the transport to copy those headers, or to keep no table.

## What is left

**A fifth attack broke the limit on memory again.** Pseudo-headers in Huffman code pin the decoder's scratch buffers, which were larger than what we charged.
And frames of an unknown type grow the read buffer, to about 230 KiB for each connection, with no charge. With 1,000 connections that did both, the ledger reached 2,235 MiB.
Estimating a library's memory from outside had failed three times in a row, so [journal 165](165-leave-the-http2-library-nothing-to-keep.md) replaced it, and those attacks no longer work.

An address that sends 1.5 kB on each connection before it hangs up, 13,000 times a second, still made new connections wait 315 ms. Connecting and hanging up at an admin port
made a new connection's `/livez` wait 228 ms. The kernel has one queue for a port, and only a firewall can divide that among addresses.
