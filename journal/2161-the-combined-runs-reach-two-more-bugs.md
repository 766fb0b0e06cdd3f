# 2161. The combined runs reach two more bugs of 0.2.0

**Problem.** [They had missed](2003-the-fault-player-draws-features-together.md) leavers that are released with the only copy, and a wiped follower that never reads its archive.
The archiver on Ethereum was a watcher, which 0.2.0 starts at the settled head. The first joiner had the whole log from its time in standby. And no node of 0.2.0 started while the archive was unusable.

**Change.** In `together-named-follower` the committee file names the archiving follower, as in the manual. It is wiped once every member has pruned, and then cut off while all members are replaced by newcomers. After each release, some log must reach back to the archive's end.

**Three false alarms are gone.**

- A receipt's id may be `pruned` only if the ledger has pruned that batch. The receipt must then be made by position.
- A wiped watcher may say `pruned` of an id that a batch before its log could hold.
- A released leaver says `leaving` again at the next change, if it cannot read the archive. That is allowed during an outage, and it must say `standby` afterwards.

"Today" is `13f61bd7`. All runs shared five cores, so their latency shows nothing. The seed was 579026445 on Ethereum, and 118480744 for `together`.

| build | run | result |
|---|---|---|
| 0.2.0 | named follower, 300 s | Found the released leavers. The other episode waited in vain for the watcher to prune, and the player crashed on an empty follower's status. Both are repaired. |
| 0.2.0 | the same | Found the stuck follower. We stopped it, as it would have crashed too. |
| 0.2.0 | the same, 240 s | **Found both.** No member or archive had heights 737 to 2987, and none of 690 payments had a proof. `no_silent_halt` fired for the follower's log and archive. |
| today | named follower, 480 s | Neither bug, and all 691 payments proved. **Failed** on 9 answers of `internal`, and on `keeps_confirming` in 11 windows with at most 5% idle. The third false alarm showed too, and the audit took the follower for the ledger's host, which is repaired. |
| today | the same, 300 s | Neither bug, and all 577 proved. **Failed** on one `internal`, and two refused starts. |
| today | `together`, 480 s | All 681 proved. **Failed** `keeps_confirming` in 6 windows with at most 4% idle. The new check of receipts lacked closing proofs. |
| today | `together`, 130 s | Passed. All 20 receipts were made by position. |
| today | `together-on-ethereum`, 330 s | All 470 proved, 3 true answers of `pruned` were accepted, and every falsified record was caught. **Failed** on one `internal`, one `pruned`, and two refused starts. |
| today | `attacks`, seed 328960635 | None of 1,351,123 confirmations was lost, and no stream was out of order. **Failed** `settled_served` 944 times, and `true_expired` 14 times. The examples shown are `internal` from the follower, and `clock_ahead` from a member. The attacker was a debug build. |

**What these runs left open.**

- A wiped follower or watcher says `internal` of a settled id. By the code, it has pruned beyond its newest round, and `first_archived` searches only up to that.
- A watcher that was wiped 2 s before, and not yet ready, said `pruned` of a height that had settled 5 s before. Its round was probably not archived yet.
- A follower with an empty disk refuses to start while its archive's directory is unusable. That is intended, but the audit counts it as a crash.
- The two failures of `attacks`.
