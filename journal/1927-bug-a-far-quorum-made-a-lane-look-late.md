# 1927. Bug: a far quorum made a lane look late

**Found by** a review ([1001](1001-a-review-of-epochs-and-restarts.md)).

**Seen.** One member of four answered pings, and neither acknowledged nor voted. The quorum then needed a member 400 ms away. In 7 of 24 seeds a busy lane took only 7,720 to 12,680 of 30,000 transactions.

**Cause.** A lane pauses once a bundle has had no quorum for 250 ms, or three of the quorum's round trips (L6). That round trip counted the near member that never acknowledges, so every bundle was late.

**Fix.** Each peer has three of its own round trips. A bundle is not late if those that have acknowledged it, and those that still have time, are a quorum.
A Byzantine member gains nothing by seeming far, as it could acknowledge instead. The round trip is the least over that link, so a queue does not lengthen it.

**Test.** `a_member_that_answers_pings_and_does_not_vote_throttles_a_far_flung_committee` was the known issue. All of 48 seeds now confirm everything.

**Cost.** A lane whose link is full pauses later, if far members could complete its quorum.
