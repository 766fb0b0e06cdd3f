# 1301. Bug: a ledger's answers filled a member's memory

**Seen.** A review put a small server at the ledger's URL. It assigned heights at every ask and answered no post. Each member grew by 1 GiB in 5 s.

**Cause.** Striped posting (G15a) started a task for each assignment, and only the ledger limited their number. Its answers are not signed.

**Fix.** A member delivers at most eight assignments at once, each with one post in memory. It offers the ledger only heights that it has room for, and ignores any others.

The simplest bound is to stop asking while the window is full. That could stall an honest ledger: a member's posts may all be waiting behind a late member's assignment, which is handed over only to a member that asks.
So the eighth place is kept for heights below the other seven.

We did not share the window of G15's turns. That counts bytes, which an assignment does not know until its task has read them.

**Cost.** A member can have seven ordinary assignments open, where it could have the ledger's whole window. That window is two for each member. With the largest batches, eight posts are 128 MiB, and as much again while they are encoded.

**Test.** `a_member_holds_few_posts_however_many_it_is_assigned`, with equal, rising and falling heights. Without the fix, 200 asks leave 200 posts unanswered.

## What that missed

An independent tester then had the server answer each post at its first bytes, and neither read the rest nor reset the stream. The call ended, its bytes stayed in the HTTP/2 connection, and members grew as before.
We had taken a call's end for the end of its memory. Any request of any of our Rust clients could be held in that way.

So each channel now counts the bytes of requests that it still holds, and begins no call beyond 32 MiB. That costs two small allocations for a call, and one for each message.
`a_server_that_answers_without_reading_cannot_pile_up_requests` shows it: without the count, all 20 posts are held.

A second tester left the last byte of each small ask unread. Each counted as 7 bytes and held 10 KiB, so members grew by 1 MiB a second. A request now also counts for 16 KiB, and the same test has that case.
