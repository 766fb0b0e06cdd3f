# 2402. Larger turns in admission, and several for one connection

**The problem.** A member checked its clients' signatures in turns of at most 256, every 2 ms, and a connection was in one turn at a time. Larger groups are cheaper, and one busy connection could use only one thread.

**The change.** A turn takes up to 1,024. A connection that has a further full turn waiting may be in several at once. They are checked in parallel, and each waits for the one before it to end before it hands over.
That cannot deadlock, since a turn begins on the thread that runs it. A connection that has sent a forgery gets one turn at a time, as its turns are slow.

| the gap after a turn that was not full | the median time in admission, seven members at 5,000 a second |
|---|---|
| 2 ms, in `4e01fe61` | 1.5 ms |
| 8 ms | 6 to 7 ms |
| 125 µs for each transaction of the turn, from 2 to 8 ms | Not measured. At that rate the gap is 2 ms again. |

We first took 8 ms at any load, as a prototype had shown no change with 31 members. It cost every light client 5 ms, for groups that were still too small to be cheaper.

**Not measured:** what the larger turns gain by themselves. The prototype used 10% less CPU on four overloaded members, together with larger groups for the checks of other lanes.
