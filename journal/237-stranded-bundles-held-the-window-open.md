# 237: Stranded bundles held the window open

**How it showed.** Under `stranded-bundles` and twice the capacity, a light client's median was over a second instead of 0.2. [Journal 171](171-attack-fetching-and-the-window.md) found it, and the review of liveness found it worse.

**Cause.** All that a member had acknowledged counted as load in flight (L6), also what could never be ordered. That looked like a long delay without load, which needs a wide window.

**Fix.** A bundle counts while it is young, or once it is available. Journal 171 tried counting only what is available, which leaves out every honest bundle's first round trip.

**Test.** `bundles_that_never_get_a_quorum_do_not_hold_the_window_open`, which was a known issue. With three seeds the median is 240 to 259 ms, and 206 to 214 without the attack.

**Cost.** Each step of a member looks at every acknowledged bundle, where it read one sum for each lane. Attackers can still add what they send in half a second.

**What is left.** The attack also makes one member fetch on a link that is full. The others need not wait for it, so it falls behind until the overload ends, and honest leaders lose their views. That is a known issue.
