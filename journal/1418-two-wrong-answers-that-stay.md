# 1418. Two wrong answers that stay

We built nothing for either.

## A follower can leave an entry out of a feed of chosen senders

No client can prevent that with today's headers. They commit to ids, and an id is a hash of the whole transaction. So the only proof that an entry is not a given sender's is its whole body, and a proof for every entry is the whole batch.

It is not impossible in itself. The checkpoint, which the contract does not read, could hold the root of a tree by sender. That takes a new protocol, and a sort and a second tree in every member for every batch.
Comparing several followers would need no such change, but proves nothing, as they are not members and no bound holds for how many lie. Whoever must miss nothing follows whole batches.

## A runner that saved no digests can miss a fork

It has its last header, at height h, and the ledger has settled a batch below h-1 that the header does not rule out. If no source serves what lies between, two histories look the same: one in which that batch is an ancestor, and one in which it is not.
A hash shows its ancestors only with the headers or paths between. To stop in both would turn every outage into a false alarm.

It would need a digest for each unsettled height, as a round may end at any. That is what `digest_at` saves, and state that was written without them cannot get them back.
Meanwhile the runner calls none of those batches settled, and stops once the settled log reaches its last header's height or time.
