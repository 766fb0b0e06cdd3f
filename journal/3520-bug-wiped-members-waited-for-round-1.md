# 3520. Bug: wiped members waited for round 1, and no round entered the log again

**Seen.** An independent tester ran Ethereum nodes that drop old events, and damaged the archive's round 1. After two of four members had lost their disks in turn, the log absorbed no round again, so no forced transaction entered it. Every member said ready.

**Cause.** A member opened its stream of rounds at the round that its disk had absorbed, which is round 1 on an empty disk. It looked whether its log had passed the stream only after a round had come, and this one never came. So it never said that it held a later round (L11).

**Fix.** A member gives up a round 2 s after its log has absorbed it, and goes on after the log (U2). It does not do so at once, as pruning goes by the last round that was read. A member that cannot read the next final round says so in `/readyz`, and in `larkspur_waits_for_history`.

The tester also suspected that members which restart together need the event of the last post, and they did. They now take that header from their own log or from the follower, by the contract's digest. Our first version kept the follower's copy until the next post, so a false certificate would have outlasted the follower's fault, as a review found. That copy is now read again at every poll.

**Cost.** A member whose log and node both lack the last post reads that batch from the follower once a second.

**Tests.** `wiped_members_read_new_rounds_though_nobody_has_the_first`, `a_member_that_cannot_read_the_next_round_says_so`, `members_that_all_restart_do_not_need_the_event_of_the_last_post`, `a_false_certificate_of_the_last_post_is_replaced_once_the_follower_is_mended`.
