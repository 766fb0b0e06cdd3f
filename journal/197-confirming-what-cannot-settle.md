# Members confirmed what could not settle

**How it showed.** Beside a ledger on an old copy, members went on confirming for 9 s after it had refused their posts as `wrong_inbox`. Then they halted.

**Cause.** A refused post was only logged. No member compared the ledger's rounds with its own log.

**Fix.** Each witness does so with every answer, about once a second (G22d). While they contradict each other, a member refuses with `ledger_mismatch`, and neither
keeps nor absorbs that ledger's rounds. It takes transactions again once a ledger answers that matches.

**Test.** `members_confirm_nothing_beside_an_old_ledger_that_they_cannot_stop`.

**Cost.** A new error code. A witness that is two rounds behind or more reads one round a second time, for each round that it absorbs.

**Rejected.** Acting on the refusal of a post. Members post in rotation, so the last of 31 would learn of it 8 s late. Refusing with `wrong_inbox` itself: SDKs take that as final.
