# Abuse a real committee

The gateway had been abused against a stand-in core that confirms everything in 15 ms
(journal 014 and 015). That cannot show what happens when the committee itself is the bottleneck,
or when the limit is the operating system's. So the same abuse was aimed at four real members.

    cargo test -p larkspur --test system -- abuse --nocapture --test-threads 1

All figures are single runs of the test build (our crates at opt-level 1), on 32 cores with a load
average of 50 to 85 from other work. They show what kind of thing happens, not how fast we are.

## Overload filled the lanes, and everyone waited behind them

Four members share one core. Four heavy clients each offer one member 300,000 transactions, and send
again at once whatever is refused. That came to over 20 offers for each confirmation. A light client
pays through one of those members, one payment at a time.

The light client was never told `overloaded`, so the shares work. But a lane is first in, first out,
and may hold 160,000. The heavy client refilled it as fast as it drained, for as long as it liked.

| | the light client's waits in turn, in seconds | confirmed | refused as `stalled` |
|---|---|---|---|
| before | 1.0 1.6 1.6 2.1 4.7 3.1 2.9 3.1 2.9 2.8 4.8 | 625,000 in 32.6 s | 220,000 |
| after | 1.4 1.5 1.3 2.5 2.0 1.7 1.3 0.9 1.0 0.8 0.9 1.0 0.3 0.8 0.8 | 486,000 in 19.1 s | 16,000 |

Options:

- *A smaller lane.* The committee must hold a burst of 300,000, so no.
- *A fixed fraction of the lane for a client that is being refused.* Not built. A client that needs
  more than that fraction in flight at the usual wait would be refused for ever after one burst.
- *A fair queue inside the lane.* Not built. It puts clients into the protocol, and does nothing
  about the bundles that are already sent.
- **What it had confirmed in the last second** (chosen). By Little's law the lane then holds about a
  second of work at any capacity, and the allowance grows by itself when the wait is shorter. It
  applies only after five seconds of refusals, so a burst that fits is still taken whole.

What is left: the first seconds of an overload are as before. The slowest refusal took 2.8 s, in a
committee with a quarter of a core a member; a burst may wait 2 s for its signature check by design.
So "refused within a second" holds for a client that is already being refused, and not for the first
refusals of a burst. If the usual wait is over a second, the allowance shrinks to 256.
Journal 071 made the first refusals prompt too.

## Idle connections stopped a member

The first test of idle connections passed. It passed because the harness raises its limit on
descriptors, and members inherit that. Under the usual 1,024, one address took them all: 512 at the
client port and 512 in handshakes at the port for peers. The store could not open its next file, and
the member stopped, as it must after a failed write. Any stranger could have done that to each member
in turn. A member now raises its limit at a start, and refuses to start if the hard limit is too low.

Reading that code showed one more thing, which loopback cannot show. A new caller displaced the oldest
handshake, whoever's it was. At 512 calls within a distant peer's handshake, that peer could never
link again. Now a caller displaces the address that has most. Only a unit test covers this.

## What held

| abuse | the light client's wait, median and most of 30 | afterwards | largest member |
|---|---|---|---|
| Forgeries at all four members: each refused about 165,000 a second, within 0.6 s | 64, 170 ms | 11, 40 ms | 59 MiB |
| 32 feeds of 72 MB, and 8 endless streams of junk, none of them read | 26, 43 ms | 21, 46 ms | 273 MiB |
| 1,024 idle connections at each of two ports | 11, 48 ms | 11, 40 ms | 101 MiB |

Under overload the largest member used 251 MiB before the change, and 219 MiB after.

## What failed

`larkspur bench` at 200,000 a second against members on one core was meant to give the figure for ten
times capacity through the SDK. The generator ran 13 s late on the busy machine, so the run says nothing
about waits. It broke no promise but P3: 613,120 were confirmed, the rest refused, and none unknown.
