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
