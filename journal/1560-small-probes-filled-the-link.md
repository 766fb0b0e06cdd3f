# 1560. Small probes filled the link

**The problem.** On a very narrow link, members' probes time out together. And the pause that spreads them out can outlast a short round.

**What we built.** A poster began with 256 KiB, doubled that after each post within 2 s, and went back after a slow one. The pause was then cut to a third of a round. It is in the commit "ledger: judge posters by what the ledger has verified".

| test, one run each | result |
|---|---|
| 31 posters on 5 Mbit/s | The backlog of 100 batches was posted in time. Before, nothing was. |
| A long slow spell with short rounds | Passed. |
| 31 posters on 100 Mbit/s, three times the load | **21 s behind at first, and 39 s after two minutes.** |
| A ledger whose disk takes 6 s | **No post exceeded 265 KB.** |

A poster cannot tell a slow disk from a narrow link. And by our reading, a small probe is quick even on a full link, so members took turns together, which is the bug of [259](259-probes-filled-the-ledgers-link.md).

**We removed it**, as both new faults are likelier than the old. Both known issues stay. Next to try: let the ledger assign (G15a) whenever it sees repeats and a backlog, at any rate.
