# 188. Members on old disks voted although the ledger knew better

**How it showed.** The check of promises put two of four members back on old disks, beside a third that had been down. They were ready within a second,
while the ledger held 200 more batches. The log forked, and about 5,000 confirmations were false (`testing/faults/check.sh old-members`). An independent tester found it again.

**Cause.** Joining (R5) asked only a quorum of members. With more than f old disks, a quorum can be one that knows nothing.

**Fix.** Every answer to a witness (G22a) now has the ledger's last posted header, with its certificate. A member gives it to its replica like a peer's, so it catches up
to there, and notices a share of its own that is newer than its disk (R2). A start waits up to 2 s for the first answer, before any link is up.
Later answers count too. If the member's log has another header at that height, it refuses with `ledger_mismatch`, which before took until a round ruled its log out.

The header proves itself, so a wrong ledger gains nothing that a peer could not do. We thought that a follower needed no change, as it goes by log time. That was wrong for a log under 2.5 s old, and [291](291-a-follower-denied-what-it-had-served.md) fixes it.

**Tests.** `members_on_old_disks_catch_up_with_the_ledger_before_they_vote`, with real processes, and
`a_witness_learns_the_last_posted_header_and_mismatches_if_its_log_has_a_rival`. The simulator gives the header at every start.

**Cost.** A start takes 2 s longer while the ledger is down. In the first case nothing conflicts any more, but the committee stops, as two of four members are recovering. So what was
confirmed and not yet posted does not settle. That is the known issue of more than f lost disks, which mirrors avoid.

**What failed.** The first version made a new halt, which an existing test caught. If every member had lost the last posted batch, all waited for it, and the ledger served only
settled ones. It now gives members all that is posted. That version also asked for batches before any link was up, which delayed catching up; the simulator's bound caught that.

**What is left.** More than f old disks can still contradict what was not posted yet, and anything if the ledger does not answer in those 2 s.
Waiting without a bound would let a ledger that is down keep a committee from restarting.
