# A power cut in a member's first write let a quorum frame it

**How it showed.** The power failed while a new member wrote its first batches. The safety state reached the disk, and the batches
did not. After the restart a Byzantine quorum showed it false checkpoints, it started its log past those batches, and signed a header
that repeated one of their transactions. Two final certificates named it, though it had kept its disk.

**Cause.** An empty log below a tip was taken for a lost log, which may start midway (R4) and then trusts the committee.

**Fix.** `Safety` puts at most 64 batches in a write, so a power cut leaves the log at most 128 below the tip. A member that is not recovering,
and whose tip is no higher, starts at height 1. The replica already stopped at 64 records, but `Safety` does not rest on that.
A flag in the safety state would have done too, at the price of a new format.

**Test.** `a_power_cut_in_its_first_write_does_not_make_a_member_vouch_for_a_repeated_transaction` in `crates/protocol/tests/framing.rs`.

**Cost.** A member that really loses its log within a network's first 128 batches fetches up to 128 more, perhaps from the ledger.
