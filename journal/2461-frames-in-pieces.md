# 2461. Frames in pieces, and stuck payloads

## The problems

Both showed only on real TCP, with four members in network namespaces and an MTU of 1,500.

1. A link counted only a frame's length as a sign of life. A member that returned over 70 ms with 3% of loss called its peers silent over 30 times in the middle of a batch of 2 MB, and had not caught up after 120 s.
2. When the path from the leader dropped only large packets, its control connection lived on. It lost the lead only at the deadline, and its heartbeats kept its clients. The p99 was 1,311 to 1,409 ms.

## What we chose

Frames travel in pieces of 16 KiB, in two classes. A piece's header has the bytes that its frame has left, and not its own length and a flag for the last. So the receiver can size its buffer and take its room at the first piece, and no piece can be small without ending a frame.
While a frame is open, only its next piece is a sign of life. That bounds how long a peer can hold one, with no further timer. The sender therefore puts a bulk piece in every write.

For stuck payloads (T11) the receiver returns a count of the pieces that it has read, in writes that it makes anyway.

| other options | why not |
|---|---|
| `TCP_USER_TIMEOUT` of 300 ms | Ordinary loss would end links. |
| The protocol's acknowledgements | On a narrow link a bundle takes seconds, so every member would say that it cannot lead. |
| f+1 stuck peers, with no second condition | f Byzantine peers and one slow one could depose an honest leader. |

## The results

Single runs of a build that is optimised at level 1, on four cores of a busy machine.

| | before | after |
|---|---|---|
| The member behind 3% of loss, on CUBIC | not caught up after 120 s | caught up after 109 s, with no link dropped |
| The same, with the change to BBR (journal 2462) | | 5 and 6 s |
| The black hole, both ways: p99 of its window, and the longest pause | 1,311; 581 ms | 905 and 741; 427 and 419 ms |
| Only outward; only inward | 1,327 to 1,409; not run | 819; 717 |

Giving up the lead was not enough: the p99 was 1,008 until stuck peers also stopped earning the member's clients a heartbeat. The member on CUBIC received 41 MB for the 12 that it lacked. We think that catching up asks a second peer while the first is still sending, which is not mended.

Pieces at 1.9 Gbit/s: four members on loopback and 32 cores, 30,000 transactions of 8,000 bytes a second for 3 s, alternately with the parent. The commit also has the changes of journals 2462 and 2463. All were confirmed.

| | parent | with pieces |
|---|---|---|
| p50/p99 | 60/87, 63/97, 63/95 | 59/90, 71/119, 67/100 |
| CPU, µs a transaction | 75.2, 78.1, 77.9 | 75.6, 84.7, 81.6 |

So they may cost up to 8% of the CPU there. We did not look for the greatest rate.
