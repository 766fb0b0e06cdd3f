# 340: A returning member still got things twice

**How it showed.** The review of liveness, and then an independent tester, found what [247](247-a-restarted-member-got-everything-twice.md) had left. A restarted member never rejoined under a load
of over half of its link, of 43% of a slow one, or of large batches. Under a third it caught up too late for the bound.

**Causes.** We counted what its link carried, by kind of message, for each quarter of a second. There were four kinds of copy.

1. It asked for 144 batches at once on any link. On a slow one, honest peers were then late, and it asked another peer and the ledger too (R10).
2. It asked for bundles again when it was still 48 batches behind, and fell behind once more before those had come.
3. It fetched bundles that were only queued on its full link (L7).
4. It fetched batches of which it had the bundles, or was about to.

**Fix.**

1. What is open follows the rate of arrivals, so requests queue for half a second. The time for an answer grows if f+1 peers deliver slowly. One late peer no longer brings in the ledger.
2. It stays with batches alone until it is within 8, for up to 3 s (R11).
3. It waits longer for a bundle, by twice the time that f+1 lanes are late. One of those is honest, so Byzantine members cannot cause the wait.
4. While it waits for such a bundle, it asks only for the batches that it cannot derive.

A request that the log overtook had also cost its peer nothing, so a slow peer kept being chosen. It is charged now.

**Tests.** The three known issues of `rejoining.rs` are ordinary tests, and so is seed 5000000249 under a third. `catch_up.rs` has three more, for slow links and slow peers, and the mempool has one for f and f+1 late lanes.
Two unit tests of `catch_up.rs` now begin with a long run that is already open, as a first run has one batch.
With real processes a member rejoins under 60% of 50 Mbit/s, 15 s after its restart, and under 43% of 100 Mbit/s after 6 s. Its link then carries only the load.

**Attacks that we played.** A member of seven restarted under 43%, while two others played `partial-bundles`, `scarce`, `trickle-sync` with `withhold-bundles`, or `silent-source` with `drip-bundles`. It caught up each time,
at worst after 10 s. It also rejoins under two thirds if it is shown the newest certificate every 50 ms, which broke an earlier form of the fourth rule.

**Cost.** Catching up begins with two batches, and needs about six round trips to reach 144. A returning member votes later, by up to 3 s if its last batches do not come.
After its link has been full, it fetches a withheld bundle up to 1.5 s later, which fades within 3 s.

**What failed.**

| rule | why not |
|---|---|
| Fewer runs of 16 | Each peer's uplink has only what the load leaves of it, so a few batches must come from many peers. |
| Waiting for any lane whose bundles still flow | A Byzantine lane could trickle, and hold the member 48 batches behind. Not built. |
| Letting silence lengthen the time for an answer | Lost answers then delayed a member by seconds. |
| Keeping the peak of lateness for 500 ms, and then dropping it | The last connections had not drained, and their copies filled the link again. |

**What is left.** The same happens under 85% of a link: `known_issue_a_member_does_not_rejoin_under_a_load_of_85_percent_of_its_link`. In a trace, the last connections drained more slowly than the patience faded.
Three quarters worked in one run, and four fifths in one of two. Two thirds of 30 Mbit/s, with ten batches a second, did not. A load that only f lanes carry earns no patience, and we have not played that.

**What it broke.** An independent tester found that a restarted member whose round trip is about 600 ms or more may now never rejoin, on an unlimited link under a light load. It stays 40 to 80 batches behind, and refuses
its clients. Before, it rejoined within 14 s. `known_issue_a_member_with_a_round_trip_of_900_ms_does_not_rejoin` shows it, and the same scenario passes with 450 ms. In the simulator 600, 750 and 900 ms all fail, even with
no restart, and all pass on the commit before this fix. A real member at 700 ms that was not restarted kept up.

The tester's explanation is from reading the code. Beyond 500 ms the window counts the arrivals of just one round trip, so it grows by only two batches in each, and near the tip it shrinks to the committee's own rate.
R11 then waits for a lag of 8, which is less than one round trip's worth, and each swing over 48 restarts its 3 s. The tester's idea is to count arrivals over twice the fastest run, or not to shrink the window while
the heights that have been shown are what limits it. [410](410-a-far-member-never-gained-on-the-committee.md) repairs it.
