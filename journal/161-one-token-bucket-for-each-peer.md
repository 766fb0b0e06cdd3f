# One token bucket for each peer

## The problem

Four meters limited what a peer could make a member do: a budget ([journal 073](073-read-a-peer-only-as-far-as-it-has-earned.md)),
an allowance for requests, a limit on serving batches that all peers shared, and a ceiling on each link's rate. No short argument
showed that an honest peer met none of them, and at a million transactions a second it would have: a link of 31 members
was read at 32 MiB a second. Yet `flood-bundles` was the worst attack on 31 machines, with a p50 of 412 ms and a p99 of 2,691 ms.

## The options

- **A fixed rate alone.** One honest lane may carry 200 MB a second, and f flooders would then have that much each.
- **A rate that grows with the log, the same for all.** Each flooder could then send as much as the whole committee.
- **A bucket in the link,** which could charge a frame before it is decoded. The simulator would no longer cover it, and could not fail a run
  in which an honest peer is throttled.
- **A bucket in the replica, with refunds for what is useful.** We built only this one ([F1 to F4](../docs/spec/timing.md#floods)).

## What it replaces

- Serving takes tokens too, but only from the upper half of the bucket. That replaces the allowance, the reserve and the shared limit.
- The rate and the capacity allow for a lane that is sent again, so a new link needs no credit of its own. The greatest burst with 31 members is
  26 MiB, as before, but a flooder used to need one new link for the last 9.
- A quorum is no longer always read. Only Byzantine peers are throttled, and throttling ends by itself. Under the old rule, one absent honest
  member let one of f flooders be read at the link's ceiling.
- A throttled peer stays unread for a second. It used to be read again once it had 2 MiB, counting an advance of 2.25 MiB for each
  unsequenced block. So one more block in flight released every flooder at once, just when the member was slow.
  We found that by reading, and have not measured its part.
- A flooder counts as silent in the moments when it is read again, too.

The files that hold all this went from 691 lines and 28 constants to 605 and 20, without their tests.

## What we measured

`larkspur bench --members 7 --rate 10000 --topology continent --attack flood-bundles --seconds 15`, one run each, on one shared machine of 32 cores.
The build after also has the SDK's heartbeats ([journal 151](151-heartbeats-and-two-rules-for-hedging.md)), so the gain is not all the bucket's.

| build | p50 ms | p99 ms | p99 of the first 5 s | of the last 5 s |
|---|---|---|---|---|
| before | 261 | 715 | 1,196 | 553 |
| after | 186 | 410 | 506 | 244 |
| after, with no attack | 191 | 278 | 208 | 259 |

What remains is in the first seconds, when the flooders spend their full buckets and their clients leave them.

With ten members and a load average of 45 to 78, the builds before and after both had a p50 of seconds under `flood-bundles`, and refused a fifth of the
load. So did the build after under `flood-chatter`, and it refused an eighth under `flood-requests`. Another run at that load refused an eighth with no attack at all.
Those runs cannot separate the floods from the shortage of CPU. The bucket has not been measured on 31 machines.
