# 2371. Bug: forcing said `expired` when nobody could be asked

**Found by** an independent tester. It is what [2283](2283-bug-forcing-again-gave-a-void-slot-without-the-follower.md) left.

**Seen.** On Ethereum, a payment had settled and expired. With the follower and all members down, `force --again` said `expired`.

**Cause.** The contract's refusal was returned before the look-up's error was looked at. The contract sees only headers, so it calls a settled transaction expired too.

**Fix.** If neither the follower nor the members can say whether it is in the log, forcing gives the follower's error. It waits up to 15 s for a follower that is catching up, as a healthy one is for a moment after a round. A ledger-only transaction is still `expired` by the contract alone. A wallet goes on by `fate`, which is unchanged.

**Test.** `forcing_says_expired_only_of_what_is_known_not_to_have_settled`.

**Cost.** Without a follower, forcing a transaction that has truly expired says `unreachable`, even with all members up: an independent tester saw healthy members answer `pruned`, not `not_found`, 16 s after the expiry of an id that was never sent. Once the follower has pruned that far it says `pruned`, as the stand-in does.
