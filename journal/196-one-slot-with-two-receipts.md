# One slot with two receipts

**How it showed.** The ledger alone came back on a copy one second old, with all members running. It gave a slot of the open round to a second transaction,
and later proved the first one dead. Nothing warned.

**Cause.** Only their senders held receipts, so no witness could show one.

**Fix.** Witnesses learn the receipt for the highest slot, and keep it with the round (G22a). A receipt leaves once a quorum of members has synced it,
or a later one, or after 500 ms (G22b). Members that have not called for 2 s are not waited for. The old copy is then shown the receipt, and stops.

**Tests.** `members_stop_an_old_ledger_that_lacks_only_a_receipt`, and `a_receipt_waits_for_a_member_that_is_present_and_then_stops_an_old_copy`.

**Cost.** A receipt takes a round trip to a quorum and their sync longer, and up to 25 ms more if it follows another closely. Byzantine members can stretch
that to 500 ms, if there is no quorum without them. Whoever keeps forcing causes up to 40 small syncs a second on each member. The id in the
newest receipt is public before its round closes.

**Rejected.** Skipping slots, or closing the open round, at each start. No slot would be given twice, but the lost receipt would still not be honoured,
and nobody would notice. Telling witnesses only after the answer has left would miss the receipt just before a crash.
