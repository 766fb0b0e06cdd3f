# 982. What a second look at the archive found

The audit, and a reading of the code, found four faults. None had lost data.

| fault | fix | rejected |
|---|---|---|
| A follower's ledger port said `not_found` of settled transactions after a wipe or a pause: 175 times in one run. | It denies only if it has every round that the ledger showed it in the last 2.5 s. Otherwise it waits that long, and then says why it cannot know. | Going by log time, as its other port does. A round can be final while the committee is silent. |
| A pruning ledger answered `expired` when a settled transaction was forced: 104 times. | It says `pruned`, as for a look-up. | |
| A follower read a chunk back at its retention, but pruned it only when its ids had expired, up to five minutes later. | It waits for both. | Reading back as each file is deleted. A loss just after that is as likely. |
| One archive that was named twice counted as two copies. | The node refuses to start. | |

**On S3.** `tools/archive-faults.py` has members, the ledger and a follower prune by SeaweedFS under load, through a proxy that is down, forgets, loses, rots or garbles objects.
Its first run failed. The proxy had rotted repaired objects just after the follower had read them back, and the follower pruned them. The ledger had not. No reader can see a loss that comes after its read, so the proxy now strikes
before it acknowledges a repair. The run still showed a limit: a follower never looks at a pruned chunk again, so such a loss holds up the ledger's pruning until an operator repairs it.
