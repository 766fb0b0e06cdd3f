# 1605. Bug: voters took a plan whose joiners could not sign

**Found by** a review ([1001](1001-a-review-of-epochs-and-restarts.md)).

**Seen.** A plan that every joiner had accepted without a safety state was valid in a block. A Byzantine leader with the signed copies could hand over to a committee that confirms nothing.

**Cause.** The check was made only where a plan is submitted.

**Fix.** `Safety::vote` makes it too (N14). It is a rule for votes, and not for a block's validity: members of 0.2.0 may give such a block a QC, and the others must then be able to follow it.

**Test.** `a_closing_block_gets_a_vote_only_if_a_quorum_accepted_it_with_their_safety_states`. The known issue asked `Plan::verify` to refuse, which would have split a mixed committee.
The simulator gave the nonce 0 to machines that were merely down when a plan was signed. It now gives them that of an ended process.

**Cost.** None. Joiners that lose their disks after they have signed are still seen only by `epoch submit`. No check can cover the time after the last vote.
