# Posters look in rotation, and yield on repeats

## The problem

All 31 members have every batch, and the ledger needs one copy. The poster may be dead, slow or lying,
and so may the next nine. Rounds run from 1 s in tests to 12 minutes.

## The options

Two were dropped on paper, and never built:

- **A rank for each member, and a longer wait for each rank.** After an outage of the ledger, everyone's
  wait has run out, and all 31 upload the backlog.
- **Fixed slots, with only the owner posting.** It needs no polling. But ten dead members leave a hole
  in every cycle, and a 1 s round makes slots shorter than a round trip.

We built G14 and G15 of `docs/spec/ledger.md`. A slot gives only the right to look. A member that finds
the ledger behind sends one bounded post, and the count of repeats in the answer tells it whether
somebody else is at work.

## Measured

`cargo run --release -p larkspur-ledger --example posting -- ARGS`: 31 posters and the ledger in one
process, with a 70 ms round trip. Single runs on a 32-core VM that other work kept at a load average of
20 to 86. `--dead 10` kills the next ten neighbours every second, which is harsher than f faults.

`--rate 40000 --seconds 10 --round-ms 1000`:

| a turn ends on | dead | copies uploaded | ledger behind, median | at most |
|---|---|---|---|---|
| any post with repeats | 0 | 1.56 | 80 ms | 660 ms |
| | 10 | 1.77 | 360 ms | 1,140 ms |
| **three in a row** | 0 | 1.19 | 80 ms | 640 ms |
| | 10 | 1.34 | 100 ms | 920 ms |

The first rule is in "Reach the ledger through one narrow handle, and post without a copy from every
member". By it, one challenge could make both the poster and the challenger quit. With 60 s rounds, all
runs uploaded 1.01 to 1.10 copies.

## What we guessed wrong

We thought that one repeat was a clear enough sign of a rival. We also let a member's patience grow to
half a cycle, 3.9 s. At 250,000 a second the ledger then fell 4.5 to 4.9 s behind before the first
turn. With patience capped at 1 s it fell 2.3 s behind.

## A slow ledger is sent more

The test of 31 posters once failed on a busy machine. It did so again, with 2.1 copies against a limit
of 2, in one of four runs held to two cores beside twelve busy loops. The ledger took 750 ms over the
first post, and five more members looked meanwhile. Each sent the same second of backlog, a fifth of
that test's log. This is within G15's 32 MB/s, so the rules stay, and the test was measuring speed.

Its log now waits for a slow ledger, it leaves out the posts that G14 calls for, and its limit is 1.5.
Beside twelve to forty loops it saw at most 1.15. Of eleven ways of breaking the poster, the old test
caught five. The new one catches those, and two more: no patience, and posting to a ledger that is
up to date.

The test of a backlog had the same fault. It allowed three copies, which G15's 32 MB/s reach in ten
seconds. With nothing broken it saw 1.1 copies, and held to one core beside 4, 10, 20 and 30 busy loops
1.6, 2.3, 3.2 and 3.0. It now holds the rivals' reads back, so that each looks exactly once for each
half of the backlog, and allows 2.5 copies. A second test has the poster overtaken in its turn. The
first passed beside up to 30 loops, and the second beside up to 20, the most that was tried.

We broke the poster in ten ways, one run each. The old test caught none. The new ones catch nine: a
first post of 12 MiB, or from height 1; a turn despite repeats; no end to a turn; both of those; no
turn at all; no patience; no rotation; every post sent twice. They miss a window without a bound.
