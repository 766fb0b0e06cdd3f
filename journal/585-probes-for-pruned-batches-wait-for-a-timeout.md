# 585. Probes for pruned batches wait for a timeout

**This bug is open.**

**How it showed.** The check of promises wiped one of four members while the ledger was down, with a retention of 2 s. The member did nothing for 7 to 13 s, and once missed the 20 s
that `wipe-without-ledger` allows. With a retention of an hour it did not wait. It gave no wrong answer, and always recovered by itself.

**Cause.** The search for a start (R4) bisects without knowing what peers keep. The ledger normally supplies a batch that they have pruned. Without it, each such probe costs a whole timeout:
2.5 s, then 3 s, and so on. The first step back is three times the unsettled backlog, so more probes miss after a longer outage.

The simulator's members prune all that they may at once, and there it is worse. These are the seconds from the wipe until the member signs again, with four members and four seeds:

| the ledger had been down for | peers prune | peers keep everything |
|---|---|---|
| 1 s | 6 to 23 | 0.6 to 0.7 |
| 8 s | 23 to 28 | 0.5 to 0.6 |
| 18 s | 23 to 28 | 0.5 to 0.8 |

**Options.** We reasoned about these, and built none.

- *Pass over a probe once f+1 peers say that they lack it.* That answer does not tell a pruned batch from one that a peer has yet to get. So f liars and one honest member that is behind, or
  wiped too, could make the search skip a batch that it needs, again and again. Today a Byzantine peer can only waste a request.
- *Wait for 2f+1 such answers.* With four members that is every peer, so one that is silent brings the whole wait back. It also needs a new tally for each probe, and passes over a batch that only a slow ledger could supply.
- *Let each report give the lowest height that its sender keeps,* and begin the search at a height that f liars cannot choose. This looks best, and changes the protocol between members.

**Test.** `known_issue_a_wiped_member_waits_for_pruned_batches_while_the_ledger_is_down`, in the simulator. It first checks that the member is quick if nothing is pruned, and that it recovers without the ledger in any case.
