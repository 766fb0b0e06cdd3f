# 1618. Bug: members had no second opinion on a jump of their clocks

**Found by** a review ([409](409-a-review-of-what-we-called-impossible.md)), which also named the fix.

**Seen.** Three of four members started with clocks an hour ahead for 5 s, and nothing was confirmed for that hour. After an outage, one clock that was put right stalled the committee for 30 s.

**Cause.** Members compared their clocks only with each other's, which [cannot tell those runs from their opposites](444-unconfirmed-times-can-only-put-a-clock-back.md).

**Fix.** The stand-in tells its time with each answer to a witness (T5). A member that starts far ahead of it doubts its clock, as after a jump. A member believes at once a jump that lands within 10 s of it.
A ledger whose own clock has jumped tells no time, or a time source that it shares with the members would confirm itself.

**Tests.** `the_committee_confirms_again_after_a_quorum_started_with_clocks_that_were_briefly_ahead` and `a_clock_that_is_put_right_after_an_outage_is_believed_at_once` were the known issues.
`a_ledger_whose_clock_is_wrong_holds_a_member_back_for_one_doubt_at_most`.

**Cost.** A ledger whose clock is slow, though not behind log time, can delay a start of the whole committee by 30 s. The field is new, and either side works without it, so any order of upgrade works.

**What is left.** Clocks that stay ahead for over 30 s. To hold them off for good would let one wrong clock, the ledger's, stop the committee. Ethereum tells no time here, but informs no member whose clock is ahead (R19). That proved to cover only members that restart together ([2331](2331-bug-restarts-in-a-brief-jump-took-log-time-along.md)).
