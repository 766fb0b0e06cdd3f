# An old copy gave up on its witnesses too soon

**Found by** a review of the threat model. An independent tester then showed one slot with two receipts.

**Cause.** After a start the ledger waited 20 s at most, even with rounds of 12 minutes, and never asked its archives. A copy that knew itself to be old went on with a bare quorum.

**Fix.** The wait is three quarters of a round, up to 5 minutes. Meanwhile the ledger asks its archives for the next round. A catch-up waits 15 s beyond a quorum, for all members.
The longer wait must not cost a sender its slot. So the ledger keeps a forced transaction whose caller has left, and ends the wait 10 s before one would expire, though never within the first 20 s.
A tester showed two gaps in that. One caller's repeats filled the room for such transactions, so one that finds no room now ends the wait too. And `force --wait` gave up after 30 s, so it now asks again until the expiry (`force_waits_for_a_ledger_that_starts_without_members`).

**What stays open.** If no witness at all speaks in that time, the copy still signs again. [The specification](../docs/spec/ledger.md#what-no-design-can-know) shows why no design can avoid that while forcing needs no member.
We did not let a catch-up wait for all members without a bound, as one dead member would then stop the network.

**Tests.** `an_old_copy_waits_for_late_members_as_long_as_its_rounds_allow`, `an_old_copy_that_knows_it_waits_for_the_one_member_that_was_in_reach`, `an_old_copy_learns_from_its_second_archive_what_no_member_knows`
and `a_transaction_is_forced_though_a_start_outlasts_its_lifetime_and_its_senders_patience`.

**Cost.** A ledger that starts with no quorum is silent for 45 s with the default rounds, where it was for 20 s. That is longer than clients wait, so a call to force can time out, and must be repeated to get its receipt.
A ledger that restarts more often than that closes no round. With a member down, a catch-up takes 15 s longer.
