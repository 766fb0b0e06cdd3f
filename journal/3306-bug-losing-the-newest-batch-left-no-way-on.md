# 3306. Bug: after losing the newest batch, a committee could neither go on nor be restarted

**Found by** an independent tester.

**Seen.** The last batch was damaged on every disk. The members stalled for good, and `gather` told each operator that nothing was lost, so nobody could sign.

**Cause.** A batch counted as lost only once the safety state had let its parent go, which takes a later sync. Until then the member looks like one that was killed between two syncs, which must not count ([2920](2920-restart-by-hand.md)).

**Fix.** Two more proofs that a block had been synced, both of which 0.3.0's disks already have:

- The highest QC in the safety state has the member's own vote. A vote leaves only after its block is synced. Each member adds up its own QC, so the first quorum to vote nearly always find themselves in it, and f+1 of those have recorded it if a client was confirmed.
- The block's record is damaged or missing, and a later frame follows. Only the last frame can be torn. This covers an earlier block of those in flight.

Each shows a real fault of that one disk, so the model and its result are unchanged.

**What we rejected.** "A quorum lacks a block that has a QC" does prove that f+1 have lost it, but not at one time. Members that fail and recover in turn could pile such statements up, and a sound member would then be sealed. Sealing at the statement would seal sound members too. A note that no peer had the block has the same flaw.

**Left.** If only the log's end is lost, and fewer than f+1 members have their own votes in their QCs, too few can declare. That takes QCs that overtook the votes in them. We did not see it.

**Cost.** None.

**Tests.** `a_committee_whose_newest_batch_has_rotted_is_restarted`, `a_committee_whose_disks_have_lost_their_last_writes_is_restarted`, and three in `crates/member/tests/restart.rs`, of which one has the sound cases.
