# 2822. Shed at once when there is no CPU to spare

**The problem.** [2601](2601-refuse-by-the-time-waited.md) gave every backlog a second before it is shed. A test had required that what is confirmed of a burst of 300,000 has a median under 300 ms, and it was eased to fit: the median was 536.
A test must not be eased, so it is back as it was.

| option | that test | a sudden peak on cold connections |
|---|---|---|
| Shed once work queues for 15 ms, as before 2601 | Passes | 11.5% refused |
| Shed after a second | 536 ms | Nothing refused |
| At once if work queues for 90 ms *at a quorum* | 534 ms | Nothing refused |
| **At once if it does so at this member too, and the load is not high** | Passes | Nothing refused |

A quorum's reading is the least of 200 ms, and came after the window had doubled. The member's own was 113 ms, 200 ms into the burst, and stayed under 5 in the runs with cold connections. So it tells the two cases apart: links and the window get faster, and CPUs do not.

**The price.** No rule can meet that median and keep the burst whole, as those machines need 800 ms for it. They now refuse a part that they could have confirmed within a second. Machines that check four times as fast still keep it whole.
