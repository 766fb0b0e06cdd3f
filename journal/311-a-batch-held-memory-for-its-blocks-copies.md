# 311: A batch held memory for its block's copies

**How it showed.** In a run of the tests, an honest member reached 408 MiB in `a_lane_full_of_copies_does_not_starve_the_others`, whose limit is 400.

**Cause.** The cache of recent batches is bounded by the size of their transactions. But a batch also held room for every transaction of its block, about 600 KiB,
and each transaction kept alive the whole bundle that it came in. A block of copies becomes a batch of a few transactions, so the cache counted almost nothing, and kept two seconds of the flood.
The faster the committee, the more that was. In a heap profile of a slow run (heaptrack, on the system's allocator), 51 of 169 MiB had been allocated by derivation, and 94 were bundles.

**Fix.** Derivation gives back the room that it did not use. A batch that keeps less than half of its block's bytes gets copies of its transactions, so it keeps alive at most twice what the cache counts.

**Test.** `a_batch_holds_no_memory_for_the_copies_that_its_block_had`. The attack's test is unchanged.

**Figures.** The peak of the largest honest member, in MiB, with that test's attack and tuning under `larkspur bench`. The runs alternated, on a busy machine. A member touches 192 MiB as it starts.

| before | after |
|---|---|
| 345, 370, 429, 441, 453 | 277, 278, 281, 313, 343 |

Ten more runs with the fix, with floods up to three times as fast as those before it, had 279 to 351. While the machine was so busy that the flood was a third as fast, both had 279 to 290.

**Cost.** One more copy of the transactions of a batch that is mostly duplicates, or very small.

**What remains.** A lane's unsequenced bundles, and the blocks that wait for their certificate, take up to about 100 MiB in this attack. Honest load may need as much.
The steps of about 32 MiB between runs are probably the buffer of a large write to the log, which was not profiled.
The allocator's fragmentation adds to that, since a member never gives memory back.
