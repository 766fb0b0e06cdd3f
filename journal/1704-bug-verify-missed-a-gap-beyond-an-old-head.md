# 1704. `archive verify` missed a gap beyond an old head

**Found by** an independent tester. With chunks 1 to 5 lost, 6 to 8 there, and the head at chunk 0, it exited with 0.

**Cause.** The search for the end probed only at doubling distances.

**Fix.** `verify` also probes each of the next 512 chunks. After a longer gap the end is too old to pass ([1703](1703-bug-verify-passed-a-copy-that-was-cut-short.md)). Listing was rejected, as the specification lets a reader do without it.

**Test.** `an_old_head_hides_no_gap_though_no_round_lies_beyond_it`.

**Cost.** About 1,000 more requests to S3 for each run without `--to`.
