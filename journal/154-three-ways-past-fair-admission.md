# 154: Three ways past fair admission

## The problem

An attack on `99910d6` found two ways for one client to hurt another at admission, and a review found a test that had been eased.

| finding | cause |
|---|---|
| With `anonymous_rate = 100`, one address had 93% of another's transactions refused. | An address left part of the bucket only for what it had in flight. One whose transactions were refused at once had nothing in flight. |
| A client that had been idle waited 623 ms instead of 21. | A newcomer started at the latest finish time of anything served. A payload of 64 KiB at weight 1 put that far ahead for a client of weight 1,000. |
| Commit `1197bf2` raised a test's bound on waiting from 700 to 1,500 ms. It measured 850. | Connections that overloaded the member in turns each came back with an idle flow's savings, and passed the one that was already waiting. |

## What we chose

- An address leaves an eighth of what it has taken in about the last second.
- A newcomer starts at most one transaction after the present, at its own weight. A succession of newcomers still moves time forward, so none starves an old flow.
- A flow that is refused for its backlog loses its savings. The test has its bound of 700 ms again.
- A known forger's transaction takes four places in a turn, as it already cost four in the queue. The others in its turn are handed over before its signatures are checked one by one.

## Options that we did not build

- A bucket of its own for each address, draining at a fixed fraction of the rate. A client that sends more than that fraction
  would look as heavy as the attacker, and lose to it by asking less often.
- Dividing an overloaded client's queue among all its connections that were lately refused. In the test's scene, eight
  connections would each queue 125 transactions every 800 ms, which is under a third of what the lane takes.

## What is left

An overload still passes for a burst during its first second or two, and what was queued then is served however long that takes.
