# 861. Members prune by their archives, and by the room that they have

**The problem.** Two known issues filled members' disks. A Byzantine lane wrote 120 MB a second, which was kept for the whole retention ([445](445-no-rule-about-copies-bounds-what-a-lane-writes.md)). And a member that alone could not reach the ledger
pruned nothing ([550](550-a-member-cut-off-from-the-ledger-never-pruned.md)).

**Retention yields.** Below twice `min_free_disk_mib`, the retention falls by an eighth five times a second. Dropping it all at once would take an hour of history from readers for one burst.
A step of an eighth of the oldest batch's age needs no state, but never passes a file that spans a long idle time. The lane's bytes are still written, and the disk must hold the history bound.

**Which rounds count.** The fix in 550 lost data: a member came back, and pruned the last copies by a round that the ledger had signed before it went back to an old backup.

| the member | prunes by | why that loses nothing |
|---|---|---|
| has archives | any round that it keeps | The archives have the batches. |
| has none, and has room | the ledger's own stream | As before. |
| has none, and is filling | also a round that settles a batch from after it came into sync, if it has stayed in sync | The round closed while it was there, so it would have pruned as much had it reached the ledger. |

The last rule needs no second clock, which 550 had feared. It would be as safe with room, but `members_prune_only_what_is_final_on_the_ledger` requires a cut-off member to keep its batches, and a spare copy costs nothing then.

**Reading.** The archives come behind the ledger, with a hedge after 400 ms. Asking them only after a failure would not do: a ledger that hangs takes 30 s to fail, and a repair allows 2.
