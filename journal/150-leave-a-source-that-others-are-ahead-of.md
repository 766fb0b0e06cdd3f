# A reader leaves a source that others are ahead of

## The problem

A feed left its source only if that fell behind log time while the feed waited. A member that replayed the true log at
exactly the pace of log time passed that test for ever, and kept a reader as far behind as it had begun. It could also begin
a feed of "the newest" at height 1. The payments example learned its `certified` head from such a feed, so `executed` equalled
`certified`, and it seemed to have caught up. A proxy in front of one member, which altered nothing signed, showed both.

## The options

| option | why not |
|---|---|
| Leave when the last batch is old by the reader's clock. | A wrong clock, or a stalled committee, makes every reader change source without end. |
| Believe other servers' heights. | One faulty server moves every reader off an honest source. |
| Demand twice the pace of log time while behind. | A faulty source keeps a reader that is an hour behind stale for another hour. |
| Read from f+1 sources at once. | It multiplies the cost of every reader by eleven. |

None of these was built.

## What we chose

A feed asks one source for its status every 500 ms, each in turn, and verifies the certificate of the header in it. Its own
source must then deliver that height within half of the lag limit, counting only the time spent waiting. A feed of the newest starts at
the highest header that f+1 sources show.

The cost falls on a reader that is far behind on a slow link. No source can meet its deadline, so all take equal turns,
and faulty ones can waste a third of its time. Before, they could waste all of it.

Staleness is a separate matter, because all of a reader's sources may be faulty. It is measured against the reader's clock, or against the
newest verified header if that is later. No server can lower either.
