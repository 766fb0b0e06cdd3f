# 1602. Bug: a paused member denied from its old log

**Found by** a review. The promise D29 had it as an exception.

**Seen.** A member whose clocks were paused with its virtual machine took its log for fresh for 2.5 s after it woke.

**Cause.** Freshness (R7) was a lease: a quorum's answer counted for 2.5 s by the member's own clock.

**Fix.** Before it says `not_found`, or `ok` at `/readyz`, a member asks a quorum how high they have signed, and waits until its log has that. The question must be later than the request.
Requests share questions, of which one is open at a time, at least 25 ms apart. It is the message that members already send each second, with the top bit of its number set, so members of 0.2.0 answer it.
Those answers measure no round trip, or readers could change how soon a peer is suspected.

**Tests.** `a_member_that_was_paused_denies_nothing_until_a_quorum_has_answered_again`, `a_member_whose_clocks_were_paused_vouches_for_no_old_log` and `readers_wait_for_a_round_trip_and_share_their_questions`.

**Cost.** Those two answers take a round trip to a quorum, and under load also the time until the blocks in flight are final. If that takes over 2.5 s, the answer is `stalled`. A look-up that finds its transaction is as quick as before.

**What is left.** The status, gRPC's health check and `expired` still go by the lease. A status must come at once, as clients time it to find the nearest member, and it shows its newest header.
`expired` is wrong only for a transaction that was forced during the pause.
