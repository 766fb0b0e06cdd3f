# 276. A batch that a start had dropped awaited repair for ever

**How it showed.** The store's own test of random damage failed, about once in 150 runs, after one flipped bit and one deleted file: the index of ids never became complete.
A member in that state adds no batch to its log and takes no transactions (R9).

**Cause.** A start reads the newest batch, and drops it if it is damaged (W10). A damaged list of ids had already marked that batch for repair, and the mark stayed. Its ids then counted as unknown,
but no repair could supply them, as the log no longer held that height.

**Fix.** Cutting the log back also removes the marks above its new end.

**Test.** `a_batch_that_a_start_drops_does_not_await_repair`. The random case that first showed it passes too.

**Cost.** None.
