# 434. A replayed token vouched for an old copy, and told the ledger a false time

**How it showed.** A review of the code suspected that members' old tokens could put the ledger's clock in doubt. They did: a stranger sent a quorum's during the wait after a start, and the ledger then forced an expired transaction.
Trying that showed something worse. A stranger who replayed members' calls of the last five minutes ended that wait while the members were down, so an old copy would have signed after 2 s. It could end a catch-up in the same way.
Both take someone who has read the members' traffic to a ledger without TLS.

**Cause.** A token was meant to grant only capacity, and signs only a time. G22b, G22f and G25 later took it for the member's word.

**Fix.** G22g. Each start picks a challenge, and a call counts as a member's only if that member has signed the challenge, the token and what it shows.

**Not chosen.** Refusing tokens from before the start. That rests on the clock, which is what G25 doubts, and would still let a stranger put another request behind a fresh token.

**Tests.** `a_stranger_who_replays_members_calls_does_not_end_the_wait_after_a_start`, `members_old_tokens_alone_do_not_put_the_clock_in_doubt` and `a_members_signature_vouches_for_no_other_request`.

**Cost.** One more round trip for each member after a start, and a signature on each call. The ledger answers no member of an earlier build as a witness, though it still checks what that shows.

**What is left.** Someone who can also hold back a member's traffic can delay its calls within one start, and so make its clock seem behind by that long.
