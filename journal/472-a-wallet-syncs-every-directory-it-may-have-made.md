# 472: A wallet syncs every directory that it may have made

**How it showed.** By reading [451](451-a-new-wallet-could-lose-its-directory.md)'s fix. If the checkout's wallet made nested directories and crashed before its syncs, the next start synced only one parent. A power cut could then take the saved payments, and one could be signed twice.

**Cause.** It synced what `mkdir` had made in this process, and no process knows what an earlier one made.

**Fix.** Each start syncs the directory, its parent, and the further ancestors for as long as they are writable. It cannot have made a directory in any other.

**Test.** `a wallet syncs the names of its directories, and what a crash left in them` expected the short list at a second start. It now expects the whole list at both, and failed so before the fix.

**Cost.** A few more syncs at a start. Those ancestors must be readable.
