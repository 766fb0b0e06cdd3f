# 590. A nonce for the posted height

**How it showed.** An independent tester found it, and [journal 540](540-the-ledger-signs-its-posted-height.md) caused it. 300 transactions were posted and not settled. Both of the ledger's directories went back,
and it refused posts. 300 more overflowed the mirrors, and then every log was lost. None of the 600 settled. Before journal 540, about 400 did.

**Cause.** A member could not tell a lower height from a replay, so it kept the highest. Its full mirror then gave up, as posted, the oldest batches that the ledger lacked. Without those, no later one can settle.

**Fix (W20).** The caller sends a random nonce, and the signature covers it. A member believes such a height, higher or lower, and no other. The nonce is metadata, so that `Status` and `Post` share it:
a poster does not poll during its turn, and a ledger that is catching up answers only posts. Posts overlap, so only one at a time has a nonce, and an older height never follows a newer.

**Tests.** `a_full_mirror_keeps_the_oldest_batches_that_an_old_copy_of_the_ledger_lacks` failed before the fix. It replaces the store's test of a replayed height, as the store no longer judges that.
`only_a_posted_height_that_the_ledger_signed_for_this_call_is_noted` now has the replay, beside the unsigned and forged heights. No test covers the order of answers in a turn.

**Cost.** 16 bytes in such a call. The ledger no longer signs for callers without a nonce.

**Limits.** An impostor can still withhold news, as a ledger that is down does. A member learns of an old copy only from its next answer.
