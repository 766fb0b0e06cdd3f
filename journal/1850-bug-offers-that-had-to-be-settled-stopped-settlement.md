# 1850. Offers that had to be settled stopped settlement

**Found by** an independent tester of [1840](1840-bug-retired-keys-could-push-a-false-closing-proof.md), which caused both faults. On Ethereum, nothing settled again after the watchers and the named follower had missed a move of all members' URLs. And a follower whose provider took 1.4 s a call took no offer.

**Cause.** 1840 guessed that leavers always serve an unsettled proof, but a move has none. Members offered only what was settled, which took a watcher that had the proof. The check of a round also had only 5 s.

**Fix.** On Ethereum an unsettled proof is taken while the receiver's own node is current, and shows that its epoch is open. An offer of a proof has 60 s.

**Test.** `an_unsettled_closing_proof_is_taken_only_while_the_contract_has_its_epoch_open`. The slow provider has none.

**Cost.** A peer that answers the first call and then hangs delays a member's next offers by 60 s. Members still offer nothing before a first batch has settled.
