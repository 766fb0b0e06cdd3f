# 982. What a second look at the archive found

The audit, and a reading of the code, found four faults. None had lost data.

| fault | fix | rejected |
|---|---|---|
| A follower's ledger port said `not_found` of settled transactions after a wipe or a pause: 175 times in one run. | It denies only if it has every round that the ledger showed it in the last 2.5 s. Otherwise it waits that long, and then says why it cannot know. | Going by log time, as its other port does. A round can be final while the committee is silent. |
| A pruning ledger answered `expired` when a settled transaction was forced: 104 times. | It says `pruned`, as for a look-up. | |
| A follower read a chunk back at its retention, but pruned it only when its ids had expired, up to five minutes later. | It waits for both. | Reading back as each file is deleted. A loss just after that is as likely. |
| One archive that was named twice counted as two copies. | The node refuses to start. | |

**On S3.** `tools/archive-faults.py` has members, the ledger and a follower prune by SeaweedFS under load, through a proxy that is down, forgets, loses, rots or garbles objects.
Its first three runs failed, though no batch was lost by all nodes. Once the proxy had deleted `head`, which is only a hint. Twice it had served a repaired object intact, and rotted it a moment later. In one of those the follower read it in between and pruned it,
and in the other the ledger and the members did. No reader can see a loss that comes after its read, so each fault is now atomic. **A store that flaps like that could deceive every node in turn, and only a second archive helps.**
Also, a follower never looks at a pruned chunk again, so such a loss holds up the ledger's pruning until an operator repairs it.

The fourth run passed, at 10,000 a second for nine minutes. The ledger then lost both directories and a member its disk, and both came back under the load. All 5.4 million transactions were confirmed, and settled in place.

**Settlement proofs.** In a release build `larkspur settle` made 21,000 to 23,000 a second, and 17,600 on a busy machine. Four fifths of its time was in the kernel, mostly to create files.
With reads and writes on four cores it makes 28,000 to 34,000, for about 2.4 times the CPU.
