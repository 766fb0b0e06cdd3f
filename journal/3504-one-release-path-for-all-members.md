# 3504. One release path for all members

**The problem.** A review found that the ledger had a second path for members that keep no drafts. It gave them rounds and receipts before their release, on their own word that they were old.
It served only the first release of 0.2.0, whose members cannot link with today's, and every change to the protection against old copies had to be right on both paths.

**What we chose.** We deleted it, with its two tests. The ledger ignores `keeps_drafts`. Members still send it, because a ledger of 0.3.0 needs it.

**Cost.** If members of that release leave the others short of a quorum, each round and receipt waits the full 5 s, and leaves without a quorum's draft. Their files are read as before.
