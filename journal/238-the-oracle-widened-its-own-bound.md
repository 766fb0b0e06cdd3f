# 238: The oracle widened its own bound

**How it showed.** The review of the tests found that the liveness oracle allowed 9,535 ms under `halves`, where we publish 1,450.

**Cause.** On limited links it added the time to transfer a worst case to Φ. That made D < T, and then it counted each honest leader that was deposed as a faulty one, with a backoff. It also left out the measured bound.

**Fix.** All three are gone. The bound is Theorem 2's, with k the faulty leaders alone, and is the same with and without a limit on bandwidth but for a millisecond in each hop. No run is allowed more than before.

**What it showed.** Every campaign and every test that passed still does. Two runs that were known issues already now break the oracle's own bound: a stockpile at 300 Mbit/s, and stranded bundles during an overload.

**A flaw in the simulated client.** After a rightful refusal it sent its next transaction only once its member had no uncertified batch. In seed 4000000349 an attacker's steady blocks put that off for 700 ms, which the oracle
held against the member. The client now waits only for the batches that its member had when its lane emptied.

**Planted bugs.** With the new rules, one play of `hidden-qc` no longer showed `own-tc-judges-proposal`, though 10 of 18 others did. `plant-bugs` now plays a scripted attack with up to ten seeds.
