# 2193. Bug: two more kinds of copy pay a key again

**Found by** an independent tester, in all three SDKs. In a restored wallet, a second sender cancelled or paid again a key that the first had paid. And a snapshot on the same machine went unnoticed by a service with no writable home.

**Cause.** A search keeps only the caller's sender's transactions. And a note that cannot be read counts as one of length 0.

**Fix.** None, and none was built.

- A copy could search for every sender in its attempts. That still misses one whose first payment came after the backup. A salt that begins with a tag of the wallet would let a search find all of them, and is the next thing to try.
- A wallet without a note could search at every start, or refuse to pay. The first takes five minutes in every new container, and the second breaks programs that ran on 0.2.0.

**Tests.** `test_known_issue_in_a_copy_another_sender_cancels_a_paid_key` and `test_known_issue_without_its_note_a_wallet_misses_a_snapshot`.
