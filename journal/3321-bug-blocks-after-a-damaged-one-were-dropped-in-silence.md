# 3321. Bug: a restart dropped the blocks after a damaged one, in silence

**Found by** an independent tester, with members 80 ms apart. 0.3.0 has it too.

**Seen.** Members were killed under load, and one of the last blocks was damaged on every disk. The confirmations of the blocks after it, intact on all four disks, were dropped. `sign` listed no transaction as given up.

**Cause.** A batch with no certificate is [derived from its block](3302-bug-stopping-for-a-restart-dropped-the-last-confirmations.md), which takes the state after the block before. Z10 counted only what had been derived.

**Fix, in part.** `approve` and `sign` count the transactions of stored blocks at each height whose signed header nobody can derive, and refuse without `--drop-confirmations`. `sign` leaves out those that the bridge keeps, so presenting them ends the refusal.

**Left.** Those confirmations are still dropped unless they are presented. Keeping them was not tried. It needs the damaged block's count of slots, its ids and its chain state, and the store gives out nothing of a body that fails its checksum.

**Cost.** The count includes transactions that no client saw confirmed, so such a restart will usually need the flag.

**Test.** `confirmations_after_a_damaged_block_are_in_the_plan_or_it_is_refused`. Where the kill falls decides whether a run has such blocks.
