# 1460. A rival closing proof stopped a follower until it was restarted

**Found by** a review.

**The cause.** The follower learnt that its side had settled only from its own log, which the rival had stopped. And nothing cleared a stopped verifier.

**The fix.** It asks the ledger and its sources for the header with the round's settled digest. If that descends from its own closing header, it retires the epoch and resumes.

**The test.** `a_rival_closing_proof_stops_a_follower_only_until_its_side_settles`.

**What it cost.** Nothing. An SDK still stops until a newer committee file is pinned.
