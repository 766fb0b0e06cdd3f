# 1611. Bug: a quorum hid a fork behind vouchers

**Found by** a review ([1000](1000-signers-answer-only-for-what-they-must-keep.md)).

**Seen.** With a greatest lifetime under 256 s, two headers of one height named nobody if both had vouchers.

**Cause.** The look-back (A6) excused a signer for every header that it need not have seen.

**Fix.** That excuse does not cover a fork. A member that starts midway takes the peaks of the history tree from a checkpoint, checks them against that header, and only ever extends them.
So all that it signs has one leaf at each height, seen or not. Whoever signed two histories with different leaves at one height is faulty, or lost its whole log in between, which evidence never excused. All three verifiers now name those signers.

**Rejected: keeping 256 batches under any lifetime.** Entry 1000 called that sound, and one line. It is not sound in an upgrade, as verifiers would then name honest members of 0.2.0 that started midway without those batches.

**What is left.** A conflict within one invalid history, such as two positions of one transaction, still names nobody if both claims have vouchers. An honest member may have signed above it.
The ledger refuses such a history, and any other that is certified at that height is a fork of it. So `larkspur evidence` then asks the network for that header (`two_positions_behind_vouchers_name_their_signers_by_the_ledgers_header`).

**Tests.** `a_quorum_cannot_hide_a_fork_behind_vouchers_under_any_lifetime` was the known issue. The vectors have the case for Python and TypeScript. The two tests in `framing.rs` of members that started midway still pass.

**Cost.** None. A verifier of 0.2.0 still accepts the file, and names nobody.
