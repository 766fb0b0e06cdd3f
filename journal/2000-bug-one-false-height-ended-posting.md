# 2000. Bug: one false height ended a member's posting for good

**Found by** an independent tester, with a proxy before the ledger.

**Seen.** The proxy answered each member's probe once with too high a `posted_height`. Nothing settled again, even after a restart of the ledger, and members said that they were ready. A watcher stopped in the same way.

**Cause.** A turn (G15) began at that unsigned height, and could end only when a post was answered. With nothing due, none was sent. A poster whose log had stalled never left its turn either, so it repaired nothing.

**Fix.** A turn ends after 5 s with nothing to post. Refusing a height above the poster's own would not do, as a member that is behind sees those too.

**Test.** `a_member_posts_again_after_a_false_answer_to_its_probe` failed before.

**Cost.** After a stall of over 5 s, posting begins with a poll and a probe, as after any turn.
