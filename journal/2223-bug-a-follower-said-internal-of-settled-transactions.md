# 2223. Bug: a follower said `internal` of settled transactions

**Found by** the fault player ([2161](2161-the-combined-runs-reach-two-more-bugs.md)), in two ways. We guessed that they had one cause, and they have two.

| how it showed | cause | fix |
|---|---|---|
| By id, at a wiped follower that was then cut off. | It had pruned beyond its newest round. The search of the archive ends at that round's last batch, which does not hold the entry. | Such an id is not settled by its newest round, so it says `catching_up` or `stalled`, or gives the forced proof. |
| By position, 944 times, at a follower with no fault and no archive. | It searched its archives though it had none. A search gives up with `internal` after 128 missing chunks, so this began once it had pruned 4,096 batches. | Without an archive it says `pruned`. |

The second run's logs are gone. That cause fits all that was recorded of it: a late onset, a height of 5,209, and an empty log.

**Tests.** `a_follower_that_has_pruned_beyond_its_newest_round_says_that_it_is_behind`, `without_an_archive_a_position_long_before_the_log_is_pruned`. Both got `internal` before. The runs were not repeated.

**Cost.** None.
