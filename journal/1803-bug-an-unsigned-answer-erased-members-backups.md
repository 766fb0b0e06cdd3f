# 1803. Bug: an unsigned answer erased members' backups

**Found by** an independent tester. While the ledger was being restored on a new machine, a server without its key gave each member one empty answer. They dropped their backups, and the ledger gave a slot twice.

**Cause.** Three kinds of answer erased signed data, and anyone could give each.

| answer | now |
|---|---|
| It has no round, or an old one. | That is still a mismatch, but erases nothing that the log has not absorbed (G22d). |
| It says `disowned`. | That counts only with the ledger's signature on what was shown, and on what takes its place (G22c). |
| It is a replay, with an earlier draft. | A draft replaces only one that reaches no further, and ranks no higher. |

**Test.** `no_empty_unsigned_or_replayed_answer_erases_what_a_member_has_synced`, in which all three failed.

**Cost.** One more field in the answer. A ledger of 0.2.0 does not sign it, so upgraded members keep what that ledger disowns. Such a server still makes members say `ledger_mismatch` until the true ledger answers.
