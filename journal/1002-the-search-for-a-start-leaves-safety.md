# 1002. The search for a start leaves `Safety`

`Safety` searched for the start of an empty log (R4), and standby had a second copy of that search's states. An auditor had to read both, and three flags, to learn when a member may derive.

| option | result |
|---|---|
| Send every empty log through standby | Not built. Standby reads public feeds, and a seated member may reach its peers only by their links. Its floor must also come from a quorum's reports (R5). |
| One `LogStart`, which both the replica and standby drive | Chosen. |

The search no longer needs to be trusted. Since [620](620-one-bound-for-the-history-that-a-member-needs.md) the signer derives nothing until its own log shows that it has all that it needs, wherever that log began.
So `Safety` only sets the floor, and bounds the start by the last header that the member remembers. It lost three methods, and its flags became `Phase`.

We expected a change of behaviour, as the old code held a search and an earlier start at once. That start was never read during a search. Trace fingerprints are the same
for 150 seeds from each of 0, 4,000,000,000, 62,000,000,000 and 82,000,000,000, which start midway 133 times.
