# 1266. Bug: a feed lost batches to its reader's own error

**Found by** an independent tester.

**Seen.** If `onFailover` threw once, the TypeScript feed skipped six heights and said nothing. Two more cases gave nothing and no error: `fromHeight: 1` in TypeScript, and any read of a Python feed after a timeout round `anext`.

**Cause.** The cursor moved to the end of a run of batches before the first was given. The callback ran inside the `try` that blames a member, so the next member began after the run.
A number never equals a `bigint`, so every member seemed to leave a gap. A cancellation ends a Python generator, which then looks empty.

**Fix.** The cursor moves with each batch, and none of the reader's code runs inside that `try`: its error ends the feed. `fromHeight` takes a number or a decimal string, and throws at anything else.
Each step of a Python feed is a task that outlives a cancelled wait, and the next read takes it up. Rust has no callback, and its `next` could already be cancelled.

**Tests.** "an error from onFailover ends the feed, and leaves no gap", "fromHeight may be a number or a string, and is refused if it is no height" and `test_a_feed_goes_on_after_waits_for_it_have_timed_out`.

**Cost.** One task for each batch in Python, which we did not measure. A feed whose reader is cancelled, and that nobody closes, reads on until its next batch.
