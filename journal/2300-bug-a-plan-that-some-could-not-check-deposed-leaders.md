# 2300. Bug: a plan that over f members could not check deposed every other leader

**Found by** an independent tester. It is a regression of [2141](2141-bug-a-change-went-to-joiners-that-waited-for-the-ledger.md).

**Seen.** Five members of 13 did not trust the joiners' TLS certificates. In 130 s there were 27 views, against 18 in a control, and six gaps of 1.9 to 3.6 s with no confirmation. It would have gone on until the plan expired.

**Cause.** A leader proposed the plan on its own check alone. Voters whose checks failed withheld their votes without a word, and a leader cannot take a block back within its view.

**Options**, of which only the last was built.

- Leaders back off after a failure. Views still fail, and the longer the pause, the later the plan goes through after a repair.
- Leaders ask the members' public URLs whether their checks have passed. Those URLs may be just what is broken, or what the plan changes.
- Vote once f+1 others have. Members of 0.2.0 vote unchecked, so in a mixed committee that would undo 2141.
- A new message. 0.2.0 blames a peer for a message that it cannot read.
- An objection in the complaint, which is already repeated, withdrawn and forgotten as this needs.

**Fix.** A member objects from when it begins a check until one passes, and repeats the check meanwhile. A leader keeps the plan back while a peer objects and the members that are up and do not object are no quorum.
The objection travels as bit 127 of `suspected`, which is no member's, so 0.2.0 ignores it. Silence means consent, which is true of 0.2.0. The rule for votes is unchanged, and f objectors alone delay nothing.

**Tests.** `crates/protocol/tests/readiness.rs`, above all `no_leader_loses_its_view_while_over_f_members_cannot_check_a_plan`.

**Cost.** While a plan waits, every objector repeats its check, where only the leader did. Each member of the next committee serves about ten checks a second for that, at most. After a repair the plan waits for the next check: 0.5 s with four members, 10 s with 100.
With f Byzantine objectors, a plan waits for as long as one honest member is down.

**What is left**, as known issues.

- A leader of 0.2.0 ignores objections, and loses its views. The alternative is to vote for its plan unchecked.
- Byzantine members that withhold votes without objecting add to the members that cannot check.
- A plan that waits blocks every other, which the same tester suspected and a test now shows. Members keep the links of a submitted plan, so they never hold the second.
  Letting a later plan take the links is not enough, as each repeated check of the first plan takes them back. No fix was tried, for lack of time to test one.
