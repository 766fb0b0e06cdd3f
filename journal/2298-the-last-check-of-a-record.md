# 2298. The last check of a record against the promises

An independent tester's rig recorded clients while nodes failed, for three minutes on the stand-in and three on a local chain, with four members. Its checker uses none of our code, but for `archive verify` and payments' `audit`.
It ran on `e0d32324`, which lacks only the fix of 2289. The host took 21 to 40% of the cores, so it judged no latency.

The records hold 207,863 submissions, 126 faults and 12 changes of committee. No position was lost or moved.

| promises | which |
|---|---|
| 103 held, some only in part | Among them B1 to B3, B5, B6 and B8 to B10. |
| 4 had a broken rule | D27, D30, D31 and N97, all by the three answers below. |
| 128 were not checked | Among them all that need Byzantine members, 31 machines, power cuts or S3. |

**A member that had a seat said `no_seat` three times within 0.3 s**, just after its disk was wiped. It had left the committee and come back. Its log shows that it passed through its two epochs without a seat as it learnt their closing proofs. That was seen once, and not reproduced.

D26 and N102 are broken too, by a script and not in these records ([2249](2249-bug-an-expired-repeat-is-refused-as-overloaded.md)). Two earlier records on starved cores missed D22 while a restarted ledger took a backlog, and these did not.
