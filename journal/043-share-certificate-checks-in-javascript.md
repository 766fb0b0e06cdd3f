# Share certificate checks in JavaScript

## The problem

A busy committee certifies a batch every 20 ms. Checking one certificate with `@noble/curves` took 29 ms
of CPU. A feed or a page that checks each one never catches up.

## The feed

One reader followed headers only, for 10 s, on `larkspur dev` under `larkspur load --rate 5000`. Lag is
the clock minus the batch's log time. Single runs, Node 20, on a machine with a load average over 60.

| | batches read | lag | CPU, s |
|---|---|---|---|
| check every certificate | 278 | 4,361 ms at the end, and growing | 8.2 |
| check the last of those that have arrived | 479 | median 87 ms | 8.3 |
| **the same, at most every 100 ms** | 473 | median 166 ms | 4.6 |

Each header names its parent, so the last certificate of a run covers the run. We expected that alone
to make the reader cheap. It did not: a reader that has caught up checks again at once, and fills its
only thread. So checks are spaced, and `checkEveryMs: 0` gives the second row to whoever wants it.

With the data too, the reader kept up at 5,000 transactions a second (median lag 232 ms, 5.4 s of CPU).
At 20,000 it fell 1.4 s behind in 10 s.

## The explorer

It does not follow the feed. It reads `/v1/status` once a second and checks that one certificate. A
header's running index gives the exact rate between two polls. An open page also holds none of a
member's 64 feeds, except for a moment each round, to read the last settled header.

Chromium's `TaskDuration`, in CPU time, was 1.2 s in 30 s at 49 batches a second: 4% of a core. The
script has 125 KB.

The price is that the page samples. It can miss a leader's turn, or a round of under a second.
