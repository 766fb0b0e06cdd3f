# 2283. Bug: without the follower, forcing again still gave a void slot

**Found by** an independent tester. It is what [2192](2192-bug-forcing-again-gave-a-void-slot-or-expired.md) left.

**Seen.** On Ethereum, a payment had settled, and had also been forced. After its expiry, with the follower down, `force --again` said `accepted` at the void slot.

**Cause.** The client dropped the error of its look-up, which is what says that the settled head has passed the slot.

**Fix.** After such an error it asks the members, and says `already_sequenced` if they prove a position. Otherwise it passes the error on.

**Test.** The end of `forcing_after_the_expiry_gives_no_void_slot_and_calls_nothing_confirmed_expired`.

**Cost.** While the follower is down, forcing an expired transaction again fails even if its old slot is its true position.
