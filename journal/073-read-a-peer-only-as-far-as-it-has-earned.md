# Read a peer only as far as it has earned

[Journal 036](036-attack-real-members.md) left floods bounded but not stopped. A member read 32 MiB a
second or more from each peer, whatever the bytes were worth, and went on decoding a peer that it had
caught lying. A lower rate is no answer: one honest lane may need all of it.

## The choice

What tells an honest peer from a flooder is that its bytes turn up in the log. So each peer has a
budget, which its messages spend and its sequenced bundles refill
([F1 to F5](../docs/spec/timing.md#floods)). The core keeps it, so the simulator covers it, and
fails any run in which an honest peer goes unread. The link only obeys.

- An overdrawn peer is not read, but keeps its link, until its heartbeats have gone unread for 6 s. Were we
  wrong, dropping the link at once would make an honest peer send its whole lane again, and so owe more.
- A member never leaves out a peer that its quorum needs. With f down, nobody is unread.
- Each kind of message has a greatest length. 16 MiB of empty blocks had cost 100 MiB to decode.
- A request for batches cannot be told from an honest newcomer's. So the 64 MiB a second that each
  peer could be served is now for all together.

[Journal 129](129-the-measurements-of-version-0.1.md#floods) has the figures, and the commands. Before the change,
with 10 members and the liars on 6 cores of their own, on a far busier machine:

| flood | p50 ms | p99 ms | unconfirmed | MiB | load |
|---|---|---|---|---|---|
| `requests` | 810 | never | 646 | 247 | 100 |
| `bundles` | 2,441 | never | 18,500 | 271 | 116 |
| `junk` | 552 | 1,424 | 0 | 465 | 113 |
| `lane` | 1,138 | 2,351 | 0 | 373 | 129 |

Those are not comparable with the figures after. This pair is: at a load of 35, `bundles` gave 224 and
821 ms with 173 µs of CPU before, and at 46 it gave 198 and 519 ms with 113 µs after.

## What it costs the honest

`larkspur bench --rate 40000 --seconds 6 --round-seconds 2`, on a busy machine. CPU a transaction, in µs:

| members | before | after |
|---|---|---|
| 10, alternately; p50 was 67 and 55 ms before, 52 and 50 after | 14.7, 15.9 | 17.0, 17.4 |
| 4, both at once | 19.9, 17.8 | 20.4, 17.7 |

The first row looks a tenth dearer. We think that those runs had less CPU before, and so made fewer
blocks, but have not shown it. In a profile of 10 members, the functions that hold the new code come
to under 1% of all samples. One account sent 250,000 a second for 8 s to four members, of which one was
frozen for 2 s. All were confirmed, at 504 and 1,817 ms, and nobody was overdrawn.

## What we got wrong

- **Timeouts were not paid for.** A story in which the whole committee retires fails views as fast as
  it can, and honest members overdrew each other. A failed view now pays for them.
- **A silent peer counted as gone.** A member that is short of CPU finds honest peers silent, would
  then need the flooders, and so be shorter still. With that rule, a larger advance and a load of 91
  to 192, 31 members left 65% unconfirmed under `bundles` and 47% under `requests`. A peer now has to
  be silent for 2 s. We did not separate that cause from the load.
- **Peers took turns at the 64 MiB by request.** Ten liars who ask for the largest batches could then make
  each of a newcomer's requests wait 5 s, by which time it has asked four other members for the same. We found that
  by reading, and have not run it. Turns are now of 1 MiB, and a request that has waited a second is dropped.
- **The test of a heavy client could not fail.** The SDK spread it over all members, and it passed
  with the credit for bundles taken out. It now goes through one lane, and fails without that credit.
- **We blamed the moments in which a flooder is read again** for the waits of 31 members under
  `bundles`. "Do not wait for a flooder in the moments when it is read again" kept it silent for ten
  seconds more. That gained nothing, and was removed: p50 and p99 were 205 and 876 ms with 10 members,
  and 31 still had 26 failed views in 30 s, against 27.

The likelier cause is our proxy, whose few threads carry all 210 flooded links and the honest ones too.
Every run of 31 members under `bundles` until then, at 1,000 a second (the threat model has a later one):

| network | seconds | p50 ms | p99 ms | unconfirmed | load |
|---|---|---|---|---|---|
| `continent` | 20 | 916 | 3,895 | 23 | 57 |
| `continent` | 30 | 1,733 | never | 6,027 | 56 |
| `continent`, with the ten seconds | 30 | 1,243 | never | 1,848 | 32 |
| the proxy, with round trips of 2 ms | 20 | 765 | never | 660 | 44 |
| `loopback`, which has no proxy | 30 | 138 | 1,138 | 0 | 67 |

## A lane full of valid transactions

It earns all that it costs, as a heavy client's does. L3 gives every other lane its turn in each round
of turns, but then all wait behind the full blocks that are being checked. Holding back a lane of
duplicates would stop only a lazy liar. A leader could keep that queue short by taking less from heavy
lanes while checks lag. That is congestion control on the path that sets our capacity, and lying
leaders would ignore it. We built neither.
