# 2146. Waiting for an idle link posted nothing

**The problem.** On a very narrow link, members' probes time out together. An independent tester found it, and smaller probes have failed twice ([480](480-shrinking-posts-is-undone.md), [1560](1560-small-probes-filled-the-link.md)).

**What we tried.** A member sent no probe while its polls took 50 ms longer than the quickest ([2145](2145-bug-posting-paused-on-an-idle-link.md)), for up to a third of a round. It was five lines in `Rivals`, and is not kept.

| test, one run each | result |
|---|---|
| 31 posters on 5 Mbit/s | Nothing was posted in 150 s. |
| 31 posters on 100 Mbit/s, three times the load | Passed. |

We did not trace why. Our guess is that several members begin before the first probe has built a queue, and that all follow once their waits are over.
A longer wait would let anyone who keeps a queue on the link hold up settlement.

The known issue stays. The idea in entry 1560 is still untried: the ledger assigns (G15a) whenever it has a backlog. Only it sees the posts that are under way.
