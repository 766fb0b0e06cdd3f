# 165: Leave the HTTP/2 library nothing to keep

## The problem

[Journal 155](155-attack-the-transport.md) estimated what `h2` keeps of a connection, with a copy of its HPACK table. Three attacks in a row broke that
estimate. The last took the ledger to 2,235 MiB with 1,000 connections.

The cause was the same each time. `h2` hands out slices of its buffers, a slice keeps its whole buffer alive, and the client chooses which slices
live long: in the table of headers, in a request's path, or as one unread byte.

## What we chose

The library no longer sees a client's bytes. We rewrite them into a few forms, and take back all that it was given within the same turn.

- We keep the connection's only HPACK table, of copies. The library gets literals that it must not insert, so there is no second table to disagree with.
- It gets only whole frames of the types that it needs. DATA is cut to 4 KiB, so that its buffer does not grow. Unknown frames are dropped.
- It gets about 24 frames in a turn. Their data and each request's path are then copied out, and our copies are charged by their capacity.
- It has at most two parts of each response, and each is charged until it is dropped.
- It reports the length of its table of streams, and we charge for the greatest length so far.

**Why this bounds memory, whatever arrives.** Between turns nothing refers to the library's buffers but the library, so it has one of each, and each
is at most four times the longest item that passed through it. It holds no input. Its output is charged. All else belongs to a stream, and streams are counted.
What remains is a constant. The sizes of a stream and of a grown buffer are still ours to state, but each is the size of one thing that we count,
and the test `memory` compares the charge with the allocator's own count, under each attack and under random frames.

To open a client's window only when a handler reads, we now call `h2` directly. `hyper` still serves HTTP/1.

## Options that we did not build

- Count each connection's memory in the allocator. It needs no knowledge of the library. But it takes unsafe code, which we forbid, or `tracking-allocator`,
  whose licence is not one that we allow. It also puts a header on every allocation in the process, and works only in a binary that installs it.
- Advertise a table of size 0. A client may use the table until it has seen our settings, so the first requests would still need an estimate. It does nothing about unread DATA.
- End a connection for an unknown frame. The standard says to ignore them, and lets clients send them to check that servers do.

## What we measured

One address without a token, on 32 cores with a load average of 17 to 37.

| attack | server | connections | peak, MiB |
|---|---|---|---|
| Huffman-coded pseudo-headers and unknown frames, which reached 2,235 MiB | ledger | 1,000 | 112 |
| A stream that depends on itself | ledger | 600 | 106 |
| PUSH_PROMISE, or an empty name | ledger | Each is closed | 52 |
| The most that we could keep under every charge: 71 KiB each, or 87 KiB with TLS | follower | 11,900, without TLS | 875 |
| Unfinished messages of each size in turn, cancelling all but one in each of the allocator's pages | ledger | Hundreds | 687 |
| The last two together, with TLS | member | 11,500 | 1,552 |

A connection that had cancelled 8,200 calls, 100 at a time, was charged 6 MiB. It is now charged 450 KiB, for the 100.

The copies cost time. `cargo bench -p larkspur-member --bench gateway`, alternately, on the same busy machine. CPU for each transaction, in µs:

| offered a second | before | after |
|---|---|---|
| 1,300 | 124.6, 113.2, 135.4 | 128.6, 120.3, 133.9 |
| 62,000 | 17.5, 18.2, 19.1 | 19.0, 20.4, 20.1 |
| 400,000, on one connection, with most refused | 4.0, 3.7, 4.1 | 3.9, 4.4, 4.5 |

A profile put 0.15 µs of the difference in copying. Only the member that receives a transaction from its client pays it. We have no run on a quiet machine.

## What we guessed wrong

- We took the three attacks to be all. The new test also failed on the old code for calls that are cancelled while they wait for the connection's window, which
  the library remembers, and for responses that have no window.
- We took the allocator's overhead to be a fixed factor. By choosing the sizes of unfinished messages, a client took the ledger to 1,006 MiB with 424 MiB charged. Those buffers are now powers of two.
- Reading 128 KiB at a time saved a copy, but charged a connection for more than twice what it had sent. A test caught it.

## What is left

- The length of the table of streams comes from `h2`'s feature `unstable`, which may change in any release. It also adds a debug assertion that a hostile client can fail,
  so our debug builds turn off that library's assertions, and the client does not enable the feature.
- The allocator's partly empty pages are measured, and not bounded. A client still chooses the sizes of headers, of frames, and of `tonic`'s buffers.
- The test `memory` does not use TLS. What TLS keeps is charged from the input that it has not decrypted, and its limit on output.
