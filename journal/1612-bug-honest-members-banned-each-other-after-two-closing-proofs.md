# 1612. Bug: honest members banned each other after two closing proofs

**Found by** a review ([1001](1001-a-review-of-epochs-and-restarts.md)).

**Seen.** Over f members closed an epoch twice by one plan. The next committee's honest members took different closing proofs, banned each other, and reported no fork.

**Cause.** A certificate that contradicts a closing proof counted as a forgery, and so did the other branch's origin (N7).

**Fix.** If a quorum did sign such a header, its sender is not blamed. The member logs that the committee has forked, saves the certificate for `larkspur evidence`, and goes on, as retired keys could otherwise halt it.
The message is dropped, as before. Only the first such certificate of an epoch is verified, so that they cost no CPU. Nobody is blamed for a later epoch's QC that has no votes.

**Tests.** `after_two_closing_proofs_no_honest_member_bans_another` was the known issue. `a_header_of_another_branch_is_kept_if_a_quorum_signed_it_and_blamed_if_not`. No test has real processes write the file.

**Cost.** None. A member looks only at certificates above its own, so nobody reports the fork while both branches stand at one height.
