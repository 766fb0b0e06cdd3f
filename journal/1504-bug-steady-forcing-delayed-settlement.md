# 1504. Bug: steady forcing delayed settlement

**Found by** an independent tester.

**Seen.** With a forced transaction in each block, batches waited 2.4 rounds for the block that settled them. Two are promised.

**Cause.** `force` closes a round that is due, so the watcher never saw one, and fell back on a post every round and a half. That rule went by log time alone, so the last batches of a silent committee were never posted while others closed the rounds.

**Fix.** If the last round was not closed in the block of a post, the watcher posts every nine tenths of a round, by log time or the block's time.

**Rejected.** The same interval at all times. It would come just before each round falls due, and double the cost of an ordinary day.

**Test.** `steady_forcing_does_not_delay_settlement_beyond_two_rounds`.

**Cost.** One more call at each poll. Under steady forcing, up to 18% more posts than one a round. When forcing begins, one batch can still wait two rounds and the few blocks that a close takes.
