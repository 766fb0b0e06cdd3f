# 225: A dropped acknowledgement halted the committee

**How it showed.** Under `lost-acknowledgements`, one Byzantine member of four, or f of 31, stopped all confirmations after about 3 s.
The committee stayed halted once the attacker was dead. Theorem 1 was false of the code.

**Causes.** There were two, and either did harm alone.

1. A member counted at most 512 names that one peer was the first to give in a lane, and dropped the newest. An honest peer whose log was a moment
   ahead could pass that bound, and it repeats only its oldest names. So honest members disagreed for ever on what was available. With good
   signatures that deposed honest leaders however long the deadline grew (`unseen-due-bundles`).
2. Members acknowledged a bundle without verifying its member's signature, and a leader proposed an available one unverified. A voter that had seen only f
   acknowledgements verified it, and never voted. Every honest leader then proposed a block that could get no QC.

**Fix.** A member verifies each bundle as it arrives, and bans the sender of a bad one, so the leader's own check is gone. It keeps each peer's 1,536 highest names in a lane, and
pushes out the oldest. [Lemmas A and B](../docs/spec/liveness.md#the-argument) say why that is enough. When a bundle stops being available, a rival at its cursor now takes its place.

**Tests.** `testing/sim/tests/progress/acknowledgements.rs`. Its first three fail without the fix. The unit test that pinned the old bound on names now pins the new one.

**Cost.** One more signature to verify for each bundle. For a trial version, in three alternating pairs of runs at each of three loads, with 13 and 31 members on a busy machine, the CPU time for each transaction stayed within the noise.
f members can fill three times as many tallies: we estimate 200 MB with 31 members.

**What failed.** The first version forgot the rival (`a_due_bundle_is_proposed_once_its_rival_is_no_longer_available`).

**With real processes.** Four members, 1,000 a second for 40 s: before the fix 3,032 of 40,000 were confirmed, and after it all were.
