# 3322. Bug: `status` called a dropped confirmation certified

**Found by** an independent tester. 0.3.0 has it too.

**Seen.** A restart's closing header had settled, and the new members had not started. For a dropped file above that height, `status` said `certified` and exited with 0, and `settle` said that it had not settled yet.

**Cause.** The client went by the round alone, whose settled header was lower and older than the file's. A round does not say that this header closes the epoch, and a client of that epoch had no reason to ask for closing proofs.

**Fix.** While settlement has stalled, as it has after every window, `check` and `settle` ask the ledger for closing proofs. A settled one rules out every later header of its epoch.

**Left.** `upgrade` returns a dropped file that already has a final certificate unchanged, as it asks nobody. The SDKs of Python and TypeScript were not changed.

**Cost.** One small request in each round while settlement has stalled.

**Test.** `holders_learn_what_is_dropped_before_the_new_members_start`.
