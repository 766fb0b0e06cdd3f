# 247: A restarted member got everything twice

**How it showed.** The review of liveness restarted one of seven members behind a downlink of 100 Mbit/s, under a load of 43 Mbit/s. Nobody attacked.
The link stayed full, and the member stayed 80 to 190 batches behind for as long as the load lasted, even after [journal 232](232-runs-of-batches-share-a-link.md).

**Cause.** Its peers sent it each new bundle, which it could not use while it was behind, and it then fetched the same transactions as batches. Twice the load left next to nothing for the backlog.

**Fix.** A member that is over 48 batches behind says so, and peers withhold their bundles until it has caught up (R11). They then send what it has missed of their lanes, as it acknowledges only in order, and a quorum may need it.
A Byzantine member can say it only of itself, and gets each bundle at most once however often it changes its word.

**Tests.** `a_member_rejoins_within_seconds_under_a_load_of_43_percent_of_its_link` and `a_peer_that_is_behind_gets_each_bundle_afterwards_in_order_and_only_once`.
With real processes the member is ready 6 s after its restart.

**Cost.** A new message, and so version 7 of the protocol. A member that has caught up gets new bundles a round trip later than it did.

**Not chosen.** Withholding from whoever says that it cannot lead needs no new message. But a member also says that when it retires, recovers or has a slow disk, and then still needs every bundle.

**What is left.** In the simulator the member does not stay caught up under a load of 52% of 100 Mbit/s, or 43% of 60. When bundles resume, it still lacks about a second of batches.
The bundles wait behind those, so it fetches copies of them too (L7), which keeps the link full. On slower links, runs of batches are also late and are asked for twice (R10). Both are known issues.

**What failed.** Doubling the time for a run once f+1 peers have been late did not cure the slower links. Neither did asking for no batches beyond the point at which bundles resumed.
The two together with no fetching of bundles for the next 64 blocks reached 50%, and 60% if the member also came closer first. That is left out, as a member that a quorum needs must be able to fetch at once.

**What an attack found.** An independent tester slowed the committee to ten batches a second. The member was then under 48 batches behind, never said so, and stayed behind in 3 of 5 runs. Saying so
from 4 batches on cured two real runs and neither of two simulated ones, and not reading the ledger cured one of two. It is a known issue.
