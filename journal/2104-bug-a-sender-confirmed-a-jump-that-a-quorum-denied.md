# 2104. Bug: a sender confirmed a jump of the clock that a quorum denied

**Found by** a review of [543](543-two-of-the-reviewers-ideas-were-tried.md) and [1812](1812-what-stays-open-in-the-ledger.md), for the case that a quorum of members can reach the ledger. One half is fixed.

## A jump while the ledger runs: fixed

**How it showed.** Members called with the true time, but no batch was posted, as when the ledger's disk is full. After a round the jump had lasted, and a sender's expiry closed a round in the future.

**Cause.** Only a batch held a jump off.

**Fix.** So does a quorum that calls with clocks over 10 s behind. It could do that already by posting, so it gains no power. Its word counts only for as long as it calls.

**Test.** `a_quorum_that_posts_nothing_holds_off_a_jump_for_as_long_as_it_calls`.

**Cost.** If the ledger's clock is corrected and a stalled quorum's are still behind, it goes by their time, as it would if they posted.

## A clock that is ahead at a boot: an attempt that failed

**What we built.** While a quorum contradicted the wall clock and the jump had not lasted, an expiry that fitted only the wall clock was refused. We ran the clock's unit tests.

| case | result |
|---|---|
| A year ahead, an honest quorum, and a sender who signs for the wrong clock. | Refused. Forcing works once the clock is right. |
| A true outage, and a quorum that tells an old time. | An honest sender is refused: `members_that_tell_an_old_time_do_not_stop_forcing` fails. |
| An outage of an hour, after which that quorum also posts batches that are an hour old. | **An honest sender is still refused after 1,000 rounds.** |

So any boot would let a Byzantine quorum stop forcing, which exists for just that committee. We did not keep it. A bound on the refusal (not built) would give that quorum as long as it gives the operator to mend the clock.
Only an outside source of time can tell the two apart, and that is still untried. `known_issue_a_sender_can_confirm_a_clock_that_a_quorum_contradicts_at_a_start` shows what stays.
