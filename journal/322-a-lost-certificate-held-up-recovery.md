# 322. A certificate that had been lost held up recovery for good

**How it showed.** An independent tester wiped three of seven members. While they fetched the log from a fourth, the power failed, and that one lost its disk too. No roll call ([320](320-recover-by-a-roll-call.md)) ever ended,
and the last batch never settled, although a survivor had it. Members with mirrors stopped in the same way ([321](321-a-mirror-keeps-the-newest-blocks.md)).

**Cause.** A member took it that the batches of a certificate can always be fetched. After more than f losses only their blocks are sure to be left, and a new certificate needs the very members that wait for the old one.
They waited in three ways, and each has its fix.

| the member waited for | now |
|---|---|
| Its floor on disk (R4), which was the height of the certificate. | The floor falls to the first batch after which the ids that the member lacks no longer matter. |
| The batch that absorbed the last round, as its start was chosen by that round. | It goes by the last round that a *settled* batch has absorbed, as pruning does (W5). So the floor falls to a batch that the ledger has, or to the start. |
| The certificate in its memory, which it also showed to the others (R5). | While the committee stands still, it waits only for what the ledger has shown (R17). |

**What Byzantine members can do.** Nothing to the floor: it falls by certified checkpoints in the member's own log, to just where S5 lets every member forget the same ids. By withholding batches from a stopped committee they can bring R17 about.
The member then votes with a short log, which is safe, and is still not in sync. It does so only with a QC as high as the certificate, so members on old disks do not go on below it.

**What we rejected.** To choose the floor again at each start: a log that has begun midway lacks its ids whatever is shown later. To forget a certificate whose batch does not come: peers would show it again.

**Tests.** Each of these failed without its fix. For the floor, `a_roll_call_ends_though_members_started_their_logs_by_a_certificate_that_is_lost` and `mirrors_keep_a_committee_going_that_loses_its_logs_while_two_members_catch_up`.
For the start, `members_start_early_enough_to_derive_a_lost_batch_that_absorbed_a_round`. For R17, `members_with_mirrors_do_not_wait_for_a_certified_batch_that_is_lost_meanwhile`, which was the known issue's test.
The extra probe moved the writes that `a_restart_does_not_let_a_midway_start_derive_what_it_has_too_few_ids_for` must tear, so it now has ten later restarts as well as its own.
The simulator now shows a member the ledger's last certificate when their link returns, as a real member's witness does. The fuzzer's oracle for R4 now asks whether the member had the ids, and not only whether it was past the goal.
An independent tester found that it then missed a floor that a restart forgets or that falls at once, and that nothing tested R17's condition on the QC.
So one run in 16 now starts by fetching a long log, the caller also stops waiting (R17), and `plant-bugs` has all three bugs.

**Cost.** A member with an empty log makes one more probe, and fetches about one more round of batches. While it does, its safety state has 8 more bytes, which older builds call unreadable. R17 takes 5 s or more.

**What is left.** If nothing was ever posted, an empty log has no other certificate to start by, and waits until all members are restarted. The member cannot tell that from a ledger that is down. It is a known issue.

**A gap in the tests.** An independent tester planted a floor that a restart forgets, and one that falls before the lacked ids have expired. The fuzzer missed both, though it had caught the first before this change. `the_floor_outlives_restarts_and_falls_only_when_the_lacked_ids_have_expired` fails with either. The fuzzer itself is no stronger yet.
