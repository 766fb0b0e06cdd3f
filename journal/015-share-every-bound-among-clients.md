# 015: Share every bound among clients, and tell a burst from a flood

## The problem

A bound alone protects the member, but not its other clients: whoever fills it first has all of it.
And two wishes conflict. A sudden burst that fits the lane should be taken, though with four members
it may need over a second of checking. A flood should be refused promptly.

## Room in flight

Fixed equal shares would waste the lane whenever one market maker sends most of the load. So each
client must leave a part of what it holds free, among addresses and then among connections. The
test `a_heavy_client_that_comes_late_gets_as_much_as_the_first` has two clients compete for 20,000
places, with the incumbent always asking first (`cargo test -p larkspur-member --lib shares`).

| what one must leave free | incumbent | latecomer |
|---|---|---|
| held/32 (plain dynamic thresholds) | 14,152 | 5,500 |
| held/32 + min(held, others)/4 | 13,912 | 4,640 |
| **held/32 + min(others, held - others)** | | over 8,000: the test passes |

We had expected plain thresholds to end in equal shares. They do not if the incumbent refills what
comes free before the other can ask. The second try failed because it asks the same of both, so it
cancels. The third asks more only of whoever holds over half. Among three or more heavy clients it
promises room for each, not equal shares. The price is that a lone client gets 94% of the lane.

## The checker's time

Connections take turns by the time that their checks and look-ups really took, so forgeries and
costly ids are paid for by their sender. An address's connections divide one share.

## Bursts and floods

(Journal 071 replaced these waits.) A submission may wait 2 s for the checker, or 500 ms if its connection has lately been refused. That
alone kept a flood's line full, so that every answer took 500 ms, refusals included. Now a connection
that has lately been told `overloaded` may queue only 4,096, and the rest is refused on arrival,
before any hashing.

`cargo bench -p larkspur-member --bench gateway -- flood-of-31 flood-of-4`: 400,000 a second for three
seconds at one gateway with one checker. One run each, side by side, at a load average of about 20.
Waits are p50/p99 in ms. The probe is a second client sending 100 a second, and none of it was refused.

| lane of | line | confirmed/s | confirmed | refused | probe |
|---|---|---|---|---|---|
| 31 members | by age only | 100,675 | 220/397 | 1/18 | 29/54 |
| 31 members | **kept short** | 86,152 | 75/234 | 1/18 | 30/49 |
| 4 members | by age only | 95,875 | 522/590 | 504/569 | 25/52 |
| 4 members | **kept short** | 102,860 | 66/536 | 2/518 | 26/161 |

## Memory and connections

Limits for each stream multiply: 512 connections of 256 streams, each half way through a 1 MiB
message, are 128 GiB. So half-sent requests and unread answers count against one budget of 256 MiB,
and beyond it the connection that holds most is closed. At the limit of connections, a newcomer
displaces the quietest one of the address that has most.

## What is not shared

The threads that serve connections are shared by task, not by address. A flood of cheap requests
over many streams slows the others there. An attacker with many addresses gets many shares.
