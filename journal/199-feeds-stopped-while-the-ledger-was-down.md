# A restart while the ledger was down stopped every new reader

**How it showed.** With the ledger down, members or a follower were restarted. They said that they were ready, but no new reader got a batch from them, and payments executed nothing.

**Cause.** Readers take no batch from a source that withholds the round of its segment. Servers held that round only in memory.

**Fix.** The readers' rule stays. Servers serve the round in `ledger-seen`. One that lacks the round of its log, because it was away or lost its disk, asks its peers (G22a).

**Tests.** `members_that_restart_while_the_ledger_is_down_serve_new_readers`, and `it_still_serves_a_round_after_a_restart_while_the_ledger_is_down`.

**Cost.** A member now calls its peers' public status, four times a second at most, while it lacks that round.
