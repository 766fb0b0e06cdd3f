# 342: Old bundles were proposed optimistically

**How it showed.** The review of liveness found that `stranded-bundles` leaves a member behind during an overload, and deposes honest leaders ([237](237-stranded-bundles-held-the-window-open.md)).

**Cause.** The attackers give their bundles to all but one honest member, and never acknowledge them. Every later leader held tens of megabytes of those, and proposed them optimistically (L8). That member had to fetch them all, on a full link.

**Fix.** A leader proposes a bundle that is not available only within 500 ms of its arrival. Optimism is there to save one message delay, and liveness does not rest on it.

| six seeds | median in ms | longest wait | honest leaders deposed |
|---|---|---|---|
| before | 265 to 316 | 4 s, and refusals with five seeds | 1 to 7 |
| with [340](340-a-returning-member-still-got-things-twice.md) alone | 269 to 301 | 3.2 s, and refusals with one seed | 1 to 5 |
| with this too | 234 to 253 | 0.54 s | 0 |

**Test.** `bundles_that_never_get_a_quorum_leave_no_member_behind_during_an_overload` was the known issue. The staged seeds had a leader propose a bundle that was 2 s old, to overtake a lane.
Their terms now last 170 ms, nobody hears the restarted member's bundles, and each must still reopen the lane.

**Cost.** A bundle whose acknowledgements are lost waits until they are repeated. In these runs about a tenth fewer transactions were ordered, counting the attackers' own.

**An attack on the fix.** Attackers that also give the leader each new bundle cost one honest leader its view with each of three seeds. Nobody was refused, and the longest wait was 0.9 s. That is like `halves`, which is still a known issue.

## What we did not fix

- **`stockpile` and `halves`.** A member cannot tell a Byzantine lane that f honest members lack from an honest lane that f Byzantine members do not acknowledge. So it must allow both the same load, and a leader owes both a commit within D.
  A deadline that grew with a lane's backlog would let a Byzantine leader throttle honest lanes, which Theorem 2 rules out. We built nothing.
  Without load, `halves` now deposes a leader in one of the ten runs that we counted, and its test plays its seeds from the last, to find that one sooner.
- **A lane full of copies** ([311](311-a-batch-held-memory-for-its-blocks-copies.md)) is now a known issue, with a test. Holding back a lane whose transactions get no position would let any client hold back honest lanes, by sending
  each transaction to all members. And the attacker can sign new transactions as fast as the window allows, as there are no fees. We built nothing.
