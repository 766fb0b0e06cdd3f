# 542. No backup holds all that can be forced

**The problem.** Members keep only 32 MiB of the forced transactions that the log has not absorbed (G22e). If both of the ledger's directories then go back to old copies, it cannot catch up past the rest.
[Journal 432](432-a-witness-that-could-not-write.md) had not tried keeping them on disk. A review of the known issues asked for that, and for the true bound.

**There is no bound, so no size fixes it.** The ledger must go on forcing for as long as the committee is silent (P8), and a silent committee absorbs nothing. Each round can force 6 MiB of bytes that senders choose, which no coding can shrink.
That is 720 MiB a day with rounds of 12 minutes, and more with early rounds. Expiry frees nothing, as a forced transaction is final. So whatever room all members have together, some run forces more.
At that point the ledger either refuses, which breaks P8, or gives a receipt for what only its own two directories hold, as it does now. If the committee is silent because its members are down, the room is zero.

**What we built.** At 32 MiB the backup wrote its slots to a file of their own and dropped them from memory, for up to four files. A file was deleted once the log had absorbed it. It took about 40 lines.

| what we ran, on a busy machine | result |
|---|---|
| Add rounds of 110 KB until it wants no more. | It took 1,530 rounds, or 160 MiB, and was then full as before. Memory still held 32 MiB of slots at most. |
| Restart, and ask for rounds 1, 400 and 1,530. | All three were right. Each answer from a file took about 200 ms, as it read the whole file. |
| The longest addition, which wrote a file. | It held the backup's lock for 590 ms. A vote for a block that absorbs a round waits for that lock. |

**Why we did not keep it.** It moves the limit and does not remove it. Forcing is free, so whoever can fill 32 MiB can fill the larger backup, and takes that much of every member's disk during an outage.
To be usable it would also need an index of its files, writes outside the lock, a check of the disk's room, and to empty its files when it is disowned (G22c). That would be worth building if outages with over 32 MiB of honest forcing are expected.

**The known issue stays:** `known_issue_a_member_whose_backup_is_full_keeps_no_more_forced_transactions`.
