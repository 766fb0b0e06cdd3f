# 2249. Bug: an expired repeat is refused as overloaded

**Found by** an independent tester. A member whose disk was slow said `overloaded` of a transaction that it had confirmed, and that had since expired.

**Cause.** Only the disk knows expired ids (S5). If their look-up takes 3 s, or the stream has a backlog there, the member knows neither a position nor that there is none. The answer is true, and sends the client elsewhere. But promise D26 allows only the position or `already_sequenced`.

**Not fixed.** We built none of these:

| option | why not |
|---|---|
| Say `already_sequenced`. | Until the disk answers, a transaction that expired with no position looks the same. Of that it is false, and its sender would never replace it. So no member can give that answer within 3 s. |
| Keep every id in memory. | They are kept as long as their batches, which has no bound. |
| Wait for the disk without a limit. | What waits must have a bound. Beyond it the member must refuse after all, or stop reading the stream and so hold up its new transactions. |

**Test.** `known_issue_a_slow_disk_refuses_an_expired_repeat_as_overloaded`.
