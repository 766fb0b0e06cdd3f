# 1461. A dead archive filled every member's disk

**Found by** a review of [861](861-members-prune-by-archives-and-by-room.md).

**The cause.** A member with archives pruned only by them, so one dead store stopped confirmations, though the stand-in had every batch twice.

**The fix.** With the stand-in, a member whose disk is filling prunes as one with no archive does. The ledger still prunes only by the archives, so their writers can fill them from it.

**The test.** `a_dead_archive_does_not_fill_a_members_disk_with_what_the_stand_in_has`.

**What it cost.** Until the archive is back, those batches are only in the ledger's two directories. On Ethereum nothing changes, as members may hold the last copies.
