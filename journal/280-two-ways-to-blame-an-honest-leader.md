# 280: Two ways to blame an honest leader

Both were known from reading ([journal 182](182-attack-the-last-fixes-to-fetching-and-handovers.md), and the proof's list of exceptions), and the review of known limits listed them. No run has shown harm from either.

**A bundle from before a restart.** A member's own bundle was due without reports (L5), since it had sent it to all. That is not so of one that a crash cut short. Attackers could show their acknowledgements of
it to that member alone, and add their complaints to its own. Now only a bundle that the member holds itself is due in that way, and the proof has one exception fewer.
Test: `a_members_bundle_from_before_its_restart_is_not_due_without_reports`. It costs nothing, as no client waits for such a bundle at that member.

**A stale guess.** A request to a peer that did not have the bundle yet stayed open for a deadline, and the peer was not asked again even for the next leader's block. Such a request now ends when another block needs the item (L7).
Test: `a_guess_for_one_block_does_not_keep_a_holder_from_being_asked_for_the_next`. The cost is at most one more request to each peer for each block.

**Not changed.**

- A holder that is out of serving tokens drops a request (F4), which then stays open for a deadline. Other holders are asked after a quarter of that. We have no run in which it does harm.
- Nor have we one in which two crashes with a full lane leave no room to acknowledge it. Each leader proposes what it has acknowledged (L8), which should free that room.
- `deep-buried-votes` deposed no leader in three runs of 30 s with seven members.
- A recovery nonce is not due work. To make it so, members would have to acknowledge and report nonces as they do bundles, or a Byzantine member could show its own to all but the leader. It is now a known issue.
