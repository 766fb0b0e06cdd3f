# 1929. Three attempts on narrow links

**None of these closed its known issue.** All figures are from the simulator.

| known issue | attempt | result |
|---|---|---|
| A member does not rejoin under two thirds of 30 Mbit/s, if batches are few. | Peers withhold bundles for as long as the member gains, and not for 3 s. It is the commit "protocol: try withholding bundles for as long as a member gains". | 3 of 6 seeds rejoined, against none. The test's seed was among them, so it would have passed with the bug still there. Resuming nearer to the head changed nothing. |
| Acknowledgements of stuck lanes fill 10 Mbit/s. | Repeat only the oldest 32 or 16 of each lane, in place of 102. | 5 and 2 of 5 seeds still missed the bound. |
| A faulty source delays recovery on 100 Mbit/s. | The rules of [1924](1924-bug-members-that-rejoin-kept-the-quorum-waiting.md), in an early form. | 2 of the first 48 seeds missed the bound, against 3. |

In neither of those two seeds did the late member ask for a batch once the faults were over. In one, its own lane still held 1.3 MB while blocks committed. In the other, views failed under the backlog.
So that test shows slow recovery under a backlog, and no longer a faulty source.

Under 85% of 100 Mbit/s, 3 of 8 seeds rejoin. The link brought 30 to 39 batches a second while 31 were made, so a member that once falls 48 behind hardly gains.
