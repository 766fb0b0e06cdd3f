# 471: A test of a stream's order assumed that no member refuses

**How it showed.** A developer saw the TypeScript SDK's `one stream keeps its order across requests` fail once on a busy machine, and the output was lost.

**Cause.** The test was wrong. Its 1,000 transactions go in four requests. A member that is short of CPU refuses some requests as `stalled`, and takes others. The SDK sends what was refused to another member, as it must, and the order is promised only within one stream.
With three committees and twelve busy loops on two cores, 3 of 284 rounds were out of order. With members paused as well, 22 of 144 were, each with a `stalled` refusal.

**Fix.** The test notes which transactions left the first stream, and why. In every round, those that stayed must be in order, and the only reasons allowed are `stalled`, `overloaded` and silence.
It ends only with a round in which all 1,000 stayed, and has three at most, so the old assertions are still made in full. Its client, workload and timeouts are the same. The SDK is unchanged.

**Checked.** With members paused for 2.5 to 3.1 s, the old test failed 16 of 40 times, and the new one in none of 40. It fails if the SDK holds one transaction back for a later request, or breaks its stream once.
