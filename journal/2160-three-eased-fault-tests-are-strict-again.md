# 2160. Three eased fault tests are strict again

**Found by** a review of tests that were changed after they had failed. All runs are of `13f61bd7`, on five shared cores, with up to three runs at once. Their latency shows nothing.

**`member-mirrors` no longer waits for the ledger's scrub** ([601](601-notice-a-missing-copy.md)). Seed 744644416, which once lost two batches, passed 14 episodes with 598,071 confirmations.
That is weak evidence. These logs are scrubbed in seconds, and we did not check that any disk went before the scrub had ended.

**`tools/archive-faults.py` excuses nothing.** Its store already flapped again ([1720](1720-what-these-fixes-to-archives-left-open.md)). It has no seed.

| run | result |
|---|---|
| Its first form | Failed in `forgets`, as `verify` reported the `head` that the proxy had deleted. `verify` promises that, so the test was wrong. It now demands exactly that report while the proxy's last act on `head` was to delete it, and none otherwise. |
| With that change | **Failed in `rots`.** All four members pruned into chunk 104, which was damaged. The ledger and the follower kept it. |

The follower had rewritten that chunk, and neither verifying member ever warned of it. So both probably read it in the moment before it rotted, which the overloaded cores made longer.
A node looks twice only after a miss, and a chunk is due for all at once. We did not run it again, so the restore at its end was not reached.

**Verified chunks are lost too.** That is the new run `archive-losses`, as longer episodes in `archive` would have displaced its restores. It deletes the newest chunks just after an outage, as [the first form](1061-an-outside-check-of-archives-and-ethereum.md) did.
It also deletes chunks that only a dead member still has, and chunks that only a second archive has. Unlike the first form, the audit lets a node prune such a chunk, which it may have verified before the loss. It accepts `pruned` for just those heights until the repair.
Seed 118149631 passed 6 episodes with 549,344 confirmations. Repairs took 4 to 33 s.

**`archive` on seed 63907917**, which once halted, passed 14 episodes with 553,093 confirmations. Four were restores, and the last came just after an outage of the archive.
