# 477. Deleting a round's copies held up every member's writer

**How it showed.** An independent tester made each deletion in the mirrors take 10 ms. When a round released 2,000 copies, the median confirmation took 9.9 s instead of 28 ms, and four views failed. No data was lost.

**Cause.** A pass deleted 256 copies while it held the lock. A writer that was 64 batches ahead waited for that lock, and then deleted 256 more in its own pass. Since [475](475-copies-give-way.md) every round releases copies.

**Fix.** Only the background deletes released copies, and it does so outside the lock. A mirror that is short of room still deletes on the writer's thread, as the write needs that room.

**Test.** `only_the_background_deletes_settled_copies` failed before the fix. It shows that a pass deletes nothing. No test shows that the lock is free during a deletion.

**Limit.** The background's other work still waits for up to 256 deletions. We did not bound them by time, as tests of what a closing store deletes would then depend on the clock.
