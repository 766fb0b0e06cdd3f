# Deferred acknowledgements

## The problem

With 100 members on four-core machines world-wide, 100,000 transactions a second had 963/3,948 ms. Of the 55 MB/s that a member read, 17 were not payload, and `Availability::add` was among the hottest functions of the replica's thread.
Every member acknowledged every bundle to everyone. So each read 100 × 100 names of 57 bytes in each tick of 39 ms, which comes to 14 MB/s and 250,000 look-ups a second.

## The options

| option | result |
|---|---|
| Acknowledge only the newest bundle of a lane. | Not built. A lane has one bundle a tick, so it saves nothing, and a name does not cover the bundles before it. |
| Tell only the lane's member and the leader, and everyone else if the bundle is late. | An earlier prototype did so, and broke two tests of rejoining. A member on a full link learns from others' acknowledgements that its bundles are only queued. Without them it fetches copies, which fill the link further. |
| The same, and count a lane as late from f+1 votes for a block that names its bundle. | **Chosen (L13).** Both tests pass with deferral forced on. |
| A member that is behind asks for all acknowledgements. | Not built. It needs a field, and comes a round trip too late. |

The next view's leader is told too, so that a handover does not wait for a round of acknowledgements. A member's own lane, and bundles over 48 KiB, are acknowledged to all as before.

## Why only large committees

With deferral forced on, 94 of the 95 tests of `progress` and `catching_up` passed. The other one wants a TC in a view that then ends without one.
But a bundle becomes due at other members about three round trips later, and with 31 members the names come to only 2.5 MB/s. So it is on by default above 48 members, where blocks and bundles are already stretched.
`defer_acknowledgements` forces it either way, which also lets tests with small committees play it.

## Figures

In the simulator, `measure --members 100 --topology globe.csv --rate 100 --scale 20 --signature-us 3 --ms 3000` gave 426/562 ms before and 425/560 after. It charges for messages and not for names, so this shows only that deferral costs no latency.
