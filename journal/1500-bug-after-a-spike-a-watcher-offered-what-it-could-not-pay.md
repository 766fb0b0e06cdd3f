# 1500. Bug: after a spike, a watcher offered what it could not pay

**Found by** an independent tester.

**Seen.** Gas jumped while a post waited, and the node dropped the post. With gas back at 1 gwei and ether for 60 posts, the watcher offered 100 gwei for 15 rounds, and each offer was refused.

**Cause.** The sender remembered the fees of refused offers, never offered less than those, and did not know its balance.

**Fix.** One pure function, `offers` in `crates/ethereum/src/fees`, chooses every fee from what the node shows now (U5). It outbids an earlier offer only while the node has a transaction with that nonce, and stays within the balance. Posting, forcing, closing and deploying share it. Python and TypeScript send nothing to Ethereum.
[1501](1501-bug-a-post-at-the-fee-limit-could-not-raise-its-tip.md) and [1502](1502-bug-a-restarted-watcher-did-not-outbid-its-own-post.md) have its other rules.

Two leads had the same lines as their cause. A backend that lagged counted as three blocks of waiting, so the sender now ignores blocks below the highest. And a wallet's call ends after 30 s, before the first replacement is due, so the account now remembers offers, and not the call.

**Tests.** `after_a_spike_a_watcher_offers_what_it_can_pay`, `a_fee_rises_across_calls_that_each_make_one_offer`, and four properties against a model of geth's pool, with 20,000 cases each. The model has spikes, drops, restarts, lagging backends, and suggestions that are too low.

**What the model found in our first drafts.** A count of refusals carried over from a lagging backend to another list of offers, and paid 3.4 times the going fee. An offer that raised the cap and hardly the tip paid 2.1 times.
We had also expected a bound by the highest going fee. It holds only by the highest base fee plus the highest tip, as a cap that was made for a high base fee cannot be lowered.

**Cost.** Two or three more requests for each offer.
