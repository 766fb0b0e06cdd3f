# The ledger called a posted transaction expired

**How it showed.** A transaction was confirmed and posted, and its sender forced it after its expiry. The ledger said `expired`, and
settled it when the round closed. Separately, `ProveAbsence` said `not_found` of a transaction that had a slot, until a round had closed after
its expiry. `ledger.proto` promises `already_sequenced`.

**Cause.** Forcing looked an expired id up, and then treated "posted" like "not found". `ProveAbsence` asked whether it was too early before it
asked whether there was a slot, and never asked about the open round.

**Fix.** Both say `already_sequenced` of whatever the ledger holds (G9, G18). Each SDK's `fate` already took that for "not yet known".
The audit accepts the code from forcing only for a transaction that has expired, settles, and had no better answer.
A transaction that is certified and not yet posted is still `expired`, as the ledger cannot know of it. That is why only an absence proof allows a replacement.

**Not chosen.** A void slot: members may have forgotten the id when they absorb it (G8). Waiting for the settlement proof: that takes up to a round.

**Cost.** `ProveAbsence` waits for the writer and reads the index, as a look-up does.

**Tests.** `a_posted_transaction_is_never_called_expired` and `a_transaction_with_a_slot_is_already_sequenced_long_before_its_expiry`.
