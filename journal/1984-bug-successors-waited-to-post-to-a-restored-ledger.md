# 1984. Bug: members with later keys waited 40 s to post to a restored ledger

**Found by** an independent tester. The archive ended before a rotation of all keys. The restored ledger took 42.7 s to settle again, against 2.6 s with no rotation.

**Cause.** A ledger that is catching up refuses a call for its status at once only if it knows the caller as a member (G22f). Anyone else waits 20 s, and a poster makes two such calls before it posts.

**Fix.** While its call for the status is unanswered, a poster sends an empty post each second, and takes the status from an answer that is marked `catching_up`. The ledger cannot do this for it, as it has no way to tell a later member from the public.

**Test.** `a_poster_that_an_old_copy_does_not_know_posts_while_the_public_still_waits`.

**Cost.** At most one empty post a second from each poster, to a ledger that is that slow.
