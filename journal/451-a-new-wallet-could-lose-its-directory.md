# 451: A new wallet could lose its directory

**How it showed.** A reader of the code suspected that the checkout's wallet and `larkspur submit --sign-only` do not sync the directory of the file that they write. Both do. But the wallet had two gaps beside that.

**Cause.** It made its directory, and never synced the parent. And after a crash between a file's rename and the sync, the next process sent that transaction with no sync.
A power cut could then lose a payment that had been sent, and the wallet would sign it again. We showed the missing calls, and cut no power.

**Fix.** A wallet starts by syncing its directory, the parent, and the parent of any other directory that it has made.

**Test.** `a wallet syncs the names of its directories, and what a crash left in them`.

**Cost.** Two or more syncs at a start, and the parent must be readable.
