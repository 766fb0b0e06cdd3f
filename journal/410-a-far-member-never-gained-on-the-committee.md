# 410: A far member never gained on the committee

**How it showed.** An independent tester found that, since [340](340-a-returning-member-still-got-things-twice.md), a member with a round trip of 600 ms or more could stay 40 to 80 batches behind for good.

**Cause.** The committee makes 28 batches in a round trip of 900 ms, and the rules of 340 did not count them.

1. The window began at two batches, and grew by two in each round trip.
2. The nine runs held at most half of the lag, so that the last batches are spread over many peers. Half of the lag in each round trip keeps pace only at a lag of 56, which is over 48.
3. It waited to be within 8 batches, which it never can be, so it always waited out its 3 s.
4. As soon as it had asked for bundles, it waited for them as if they were queued. None can come for a round trip, and the lag doubled meanwhile.

**Fix.** Each rule counts the batches that are made in a round trip to a quorum, at the default pace. The runs may always hold those of two round trips (R10), so the member gains from its first request.
"Close" is 8 and those of one round trip, and the member relies on batches for one round trip after it has asked for bundles (R11).

Byzantine members cannot lengthen that round trip beyond an honest member's, and it counts as a second at most (T6).
A link that can carry the load at the default pace carries the least window within two round trips. At 70 ms that window is four batches.

**Tests.** `a_member_with_a_round_trip_of_900_ms_rejoins` was the known issue. `a_far_member_joins_with_or_without_a_restart` has 600, 750 and 1,200 ms.
With real processes at 900 ms and 27 batches a second, a member rejoins 19 s after its restart, where it had not within a minute. It still rejoins under 43% of 100 Mbit/s and 60% of 50.

**Attacks that we played.** A member at 900 ms rejoins while two of seven play `trickle-sync`, `alternate-sync`, `trickle-certificates` or `partial-bundles`. `silent-source` broke the rules above.
Silence cost a peer hardly more than an honest answer from so far, so it kept a share of the requests. A complete run is now not charged for a round trip of over 500 ms, and a failed one is (R10).
The test is `a_silent_source_does_not_keep_a_far_member_from_rejoining`.

**Cost.** A round trip that a pause or a deep queue has inflated lets a member ask for up to 62 batches at once, where before 340 it always asked for 144.
A member that lacks a committed bundle just after it has rejoined fetches it one round trip later.

**What failed.**

| rule | why not |
|---|---|
| Counting arrivals over two round trips, which was the tester's idea | Alone it leaves the second cause, and 600 ms still failed. Beside the fix it gained up to 2 s, but a queue of the member's own making would lengthen the round trip, and so the queue. |
| Spacing the runs out over a round trip | No gain: certificates are shown only every 200 ms anyway. |
| Restarting the 3 s of R11 at each new least lag, for the known issues of full links | At 85% of a link three runs of three then rejoined, but only after 27 s. At two thirds of 30 Mbit/s with few batches, one of three did. And Byzantine members that alone hold the last batches could trickle them, for 3 s each. |

The known issue at 85% now gets through with its first seed, by chance, so its test plays five.

**What is left.** From about 1.4 s on, the batches of one round trip and one report are 48, so a member takes tens of seconds to rejoin, and can drop out again. That was so before 340 too.
Two thirds of 30 Mbit/s with few batches now has a test of its own: `known_issue_a_member_does_not_rejoin_under_two_thirds_of_30_mbit_if_batches_are_few`.
