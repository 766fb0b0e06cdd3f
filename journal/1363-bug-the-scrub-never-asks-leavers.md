# 1363. The scrub never asks leavers

**Found by** an independent tester. On Ethereum all members were replaced while one archived chunk had a flipped bit. The leavers had the only good copy, and stayed for ever, while the follower logged that nobody supplies it.

**Cause.** A follower asks only its sources, which are the newest committee.

**Not fixed, and not tried,** for lack of time. It would have to ask each committee since the batch's epoch, through a feed of its own, without waiting for members that are long gone. Nothing is lost while the leavers stay.

**Test.** `known_issue_the_scrub_never_asks_members_that_are_leaving` is expected to fail.
