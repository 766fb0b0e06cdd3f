# 1501. Bug: a post at the fee limit could not raise its tip

**Found by** an independent tester.

**Seen.** With a base fee of 50 gwei and a limit of 100, the going tip rose from 1 to 2. Nothing settled for 15 rounds, and `poster_failing` stayed 0.

**Cause.** The first cap was twice the base fee, which was the limit. A replacement must raise the cap too. A refusal was hidden whenever the nonce was taken.

**Fix.** An offer either leaves room for a replacement, or has the ceiling as its tip. A replacement adds the same amount to both fees, so the cap runs out only when the price is near it.
A call that has been due for a round is a failure, whatever the reason, and so is a node that shows no new block for a round. `LarkspurPosterFailing` follows that gauge.

**Rejected.** To raise both fees by the same factor: a tip of 0.001 gwei then uses up the cap long before it matters. A last offer with a moderate tip: it can be stuck for good.

**Tests.** `a_post_at_half_of_the_fee_limit_can_raise_its_tip`, `a_post_that_has_waited_for_a_round_is_reported_and_lands_once_gas_is_cheap`, and the properties of [1500](1500-bug-after-a-spike-a-watcher-offered-what-it-could-not-pay.md).

**Cost.** A replacement pays up to 19% more, where it used to add an eighth of the tip. The last offer pays the whole ceiling, even if gas falls just after it was sent.
A post that 0.2.0 has left in a pool at the limit still cannot be replaced without a higher limit.
