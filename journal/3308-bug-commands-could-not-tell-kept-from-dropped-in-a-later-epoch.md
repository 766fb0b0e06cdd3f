# 3308. Bug: in a later epoch, commands could not tell a kept pre-confirmation from a dropped one

**Found by** an independent tester.

**Seen.** After the restart of any committee but the first, `status` and `receipt` refused a kept file as not in the log. For a dropped one, `status` gave no evidence, and `fate` did not mention the promise.

**Cause.** To read a file of a later epoch, a command learns all closing proofs. The restart's closing header then ruled the file out before the SDK's `check`, which knows of restarts, was asked. In the first epoch nothing was learnt, and our tests restarted only that one.

**Fix.** If only its epoch's closing header speaks against a pre-confirmation, the commands let `check` decide. That gives the kept position, or the evidence. `verify` still judges the file alone.

**Cost.** For such a file, a command needs the ledger, and exits with 6 and evidence where it exited with 3.

**Test.** `holders_agree_on_what_was_kept_although_the_closing_header_rules_their_files_out`, which passes the closing proofs to each command.
