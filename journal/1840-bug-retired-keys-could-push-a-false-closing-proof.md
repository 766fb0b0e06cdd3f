# 1840. Retired keys could push a false closing proof to a wiped node

**Found by** a review of [1454](1454-bug-the-named-follower-never-found-a-committee-that-it-missed.md), which caused it. Anyone with a retired quorum's keys could offer a wiped member or follower their own committee. It then never took notice of the true one.

**Cause.** An offer was checked only against the committee that it closed. A member asked only for later epochs than its own, and both ignored an offered rival.

**Fix.** An offer brings a final round, the last header that it settles, and the closing headers that lead there. Each header names the closing header before it, so that proves which side has settled.
The stand-in's signature verifies while it is down. A contract's round is compared with the receiver's own Ethereum node. An unsettled proof needs no offer, as leavers stay up until it has settled.

A node can still be fooled by whoever also answers at a retired address. A settled rival then raises a follower's alarm, and halts a member, which saves both proofs and so halts at each start.
Until a round has settled its own closing header, a member also asks the stand-in for the proofs that it has already.

**Rejected.** Asking the ledger about each offer leaves the hole open while that is down, which is when offers matter. Taking rivals from anyone, or from the follower in the ledger's place, would let retired keys halt healthy members.
So would asking the ledger's former addresses.

**Tests.** `without_the_ledger_a_wiped_follower_takes_only_the_offer_that_is_settled`, `an_offered_closing_proof_is_taken_only_if_the_contract_has_settled_it`,
`a_member_with_a_false_closing_proof_halts_for_good_once_it_is_offered_the_settled_one`, and the two known issues. The follower's tests had used the push to fool it, and now use a retired address.

**Cost.** An offer is 325 bytes longer for each epoch, and is refused beyond 512 KiB, which takes over 1,000 epochs. On Ethereum, a wiped node needs its Ethereum node to take one.

**What remains.** A fooled member needs its operator to empty its directories. A fooled spare gets no offers, so on Ethereum, or once it has restarted with a false address of the ledger, it does not halt. An SDK that sees both proofs still stops until a newer file is pinned.
