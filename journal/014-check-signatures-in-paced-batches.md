# 014: Check clients' signatures in paced batches, and singly when there are few

## The problem

A signature costs about 7 us in a batch of 256. But at peak each of 31 members hears only 1,300
transactions a second from its own clients, so a batch of 256 would take 200 ms to fill. And one
bad signature fails its whole batch without saying which it is.

## What a signature costs

`cargo bench -p larkspur-protocol --bench batch_check`, best of 200, in us each:

| group | 1 | 2 | 3 | 4 | 6 | 8 | 16 | 32 | 64 | 256 |
|---|---|---|---|---|---|---|---|---|---|---|
| as a batch | 92.2 | 48.9 | 34.9 | 26.4 | 17.6 | 12.7 | 10.1 | 8.3 | 7.1 | 6.7 |
| singly | 17.8 | 17.8 | 17.7 | | | | | | | |

We had assumed that a single check costs 40 to 57 us, as in `ed25519-zebra`. The batching library
has a vectorised single check too, and its batches have a fixed cost of about 85 us. So
`batch_check` now checks fewer than six singly.

## How long to wait for company

A checker begins a turn at once if it has been idle, and otherwise no sooner than `TURN_GAP` after
its last. `cargo bench -p larkspur-member --bench gateway -- peak-of-31 capacity-of-31`, two runs
of each, on a machine with a load average of 23 to 32, and with groups of up to three checked
singly. CPU is that of all the gateway's threads, for
each transaction that this member took in. The median includes about 15 ms in the stand-in core.

| gap | us at 1,300/s | us at 8,000/s | median ms at 1,300/s |
|---|---|---|---|
| none | 104, 114 | 47, 41 | 16, 16 |
| **2 ms** | 119, 98 | 37, 34 | 16, 17 |
| 5 ms | 82, 91 | 28, 26 | 18, 19 |

We kept 2 ms. Five saves about a fifth of the CPU, and adds 2 ms to the wait.

We guessed wrong that the curve arithmetic would be nearly all of the cost. Checking few singly made
no difference that we could see through the noise (108 and 118 us before it). At 1,300 a second
`perf` gave two fifths of the time to the thread that serves connections, most visibly in being
woken for each request. 110 us at one member of 31 is 3.5 us for each transaction of the network.

## Finding the bad ones

First built: split a failed group in eight, and recurse ("Serve clients: check signatures in
batches, share every bound fairly, and answer each once"). With one forgery in 200 at 8,000 a
second (`some-forged`), that took 29 and 33 us a transaction, where the same load without forgeries
took 37 and 34: the hunt was lost in the noise. With single checks at 18 us there is little to save,
so the recursion went. A failed turn is checked again by connection, and a failed connection one
signature at a time.

For a second afterwards that connection is checked apart from the others, 64 at a time, and is
charged for the time (journal 015). Under 100,000 forgeries a second (`all-forged`), a second
client's wait was 24/28 ms (p50/p99), as it is with no flood.
