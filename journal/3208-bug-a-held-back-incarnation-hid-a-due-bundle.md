# 3208. Bug: four empty bundles deposed every honest leader

**Found by** an independent tester, with a member that sends any bytes.

**How it showed.** After four empty bundles and three acknowledgements from one member, every honest leader's view failed, and the deadline grew to 10 s.

**Cause.** A leader looked only at a lane's latest available incarnation, and L12 holds a stockpiled bundle back until f+1 have reported it. The attacker gave each honest member a later incarnation that only this member saw as available, so it was held back for ever.
An earlier incarnation went to everyone and fell due, and no leader proposed it. The proof of liveness had assumed that whatever hides a due bundle is proposed in its place.

**Fix.** A leader takes the latest incarnation that L12 allows. A member that fetches ahead follows the same choice, and still fetches what is held back.
The choice is made once for each turn of a lane, and not for each bundle, so that many incarnations cannot multiply the work.

**Cost.** None.

**Tests.** `later_incarnations_that_are_held_back_hide_no_bundle_that_is_due`, `a_later_incarnation_that_is_held_back_does_not_keep_an_earlier_from_being_fetched`.
