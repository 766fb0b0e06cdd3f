# 1981. Bug: `retire-keys` left the old secret behind a link

**Found by** an independent tester, from reading. With `member.key` a symbolic link, the command said `erased`, and the old keys were still in the file that the link had led to.

**Cause.** A rename replaces the link itself.

**Fix.** The new keys replace the file that the link leads to, and the link stays. They are copied, as that file may be on another file system. `member.key.next` is then removed, with its own target if it is a link too, or the next rotation would miss that copy.
A crash between the two steps leaves the new keys in both files. The member starts, and the next `new-keys` says to delete the spare.
No other command replaces or erases a key file, but for `setup ledger`, which removes one that it has just made.

**Test.** `retiring_keys_erases_the_file_that_a_link_leads_to`.

**Cost.** The command now fails if it cannot write to the target's directory.
