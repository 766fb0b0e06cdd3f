# Defaults that lose nothing

## A follower's retention

The guides offer a follower as a copy of the log, and it kept an hour. `--retention-seconds 0`, which many programs take for "no limit", deleted the most.

A follower now keeps everything. A full disk stops it with an error and loses nothing, whereas pruning is silent and cannot be undone. The cost is 55 GB an hour at
40,000 transactions a second. Members and watchers keep their hour: a full disk there costs a vote or an alarm, and neither is offered as a copy.

We could have made 0 mean "for ever". That would silently fill the disk of a member whose configuration says 0 today. Refusing it is loud in both cases, and 1 prunes
as much, since a batch must also be settled and its transactions expired.

## The segment

A segment must hold all that is confirmed until the ledger closes a round, or members refuse with `segment_full`.

| positions | at 40,000 a second | at 500,000 | at 1,000,000 |
|---|---|---|---|
| 2^28 | 112 minutes | 9 minutes | 268 s |
| **2^31** | 15 hours | 71 minutes | 36 minutes |

Every verifier already allows 2^31. A 64-bit offset would change the header for little more: after 2^31 transactions each disk holds over 800 GB. The price is that a Byzantine committee
can put eight times as many entries ahead of a forced one. The limit is written in each committee file, so existing networks are not affected. The vectors stay at 2^28, which tests that.

## The watcher

Only a watcher notices a fork unasked, or posts when no member does. The set-up guide mentioned one in its last line. It now starts one, and the test that follows the guide waits until it is ready.
