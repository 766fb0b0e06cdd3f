# 1557. Bug: time alone confirmed a wrong clock

**Found by** a review. An independent tester ran the ledger for 4 s with a clock 20 minutes fast, while the members were down. Forcing was then refused for 20 minutes.

**Cause.** Belief was all or nothing. A jump was believed whole if it was under half an hour at a start, or had lasted, or if any sender's expiry fitted it. The next round then closed in the future.

**Fix.** The wall clock still judges expiries in those cases, so forcing works after a true outage. But rounds close by the time believed, and that moves only as far as something needs it to (G25).
A slot needs its expiry less the greatest lifetime, which is not in the future for an honest sender. The run note carries the time across a restart, so only a boot loses it.

**Tests.** `a_lasting_error_of_the_clock_closes_no_round_in_the_future_while_the_committee_is_silent`, `neither_time_nor_an_honest_sender_confirms_a_clock_that_is_a_little_ahead_at_a_start`,
`a_restart_on_the_same_machine_lets_no_sender_confirm_a_jump` and `after_an_outage_a_round_passes_an_expiry_whose_sender_waits_for_that`.

**Cost.** After a boot with a silent committee, rounds are dated early until a batch is posted. A proof of absence then comes a round after it is first asked for. A restart no longer confirms a true correction: that takes a batch, the wait, or deleting the note.

**What stays open.** A sender who signs an expiry that fits the wrong clock, after a boot or once the jump has lasted. It looks exactly like an honest one after an outage, and must get its slot (P8).
Closing that round earlier is what [543](543-two-of-the-reviewers-ideas-were-tried.md) tried. Besides the second receipt that it gave, a member with an empty disk learns only one lifetime of ids (R18), so it would give that transaction a second position.
