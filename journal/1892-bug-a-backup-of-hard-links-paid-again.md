# 1892. Bug: a backup of hard links paid a key again

**Found by** an independent tester. After `cp -al wallet backup`, more payments and `mv backup wallet`, `pay` paid twice and `cancel` called a paid key cancelled.

**Cause.** The backup's `tally` was the same file as the wallet's, so it had the same origin and grew with the machine's note.

**Fix.** The origin includes the directory's own inode, as a directory cannot be hard-linked.

**Tests.** A fourth case of `an_old_copy_finds_in_the_log_what_it_lacks`, in all three SDKs.

**Left.** Links that are put back into the original directory show no sign, and are part of that known issue. To replace `tally` at each payment would cover them, but processes would then need a lock.
