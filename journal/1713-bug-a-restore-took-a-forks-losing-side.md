# 1713. A restore took a fork's losing side

**Found by** an independent tester. It then could not go on from the archive that had the settled side.

**Cause.** It took all of the first archive before it asked the next.

**Fix.** It takes each round first, from any archive, and then only batches that the round settles. Unsettled batches come last, as far as no two archives differ.
If the only archive named has the losing side, nothing shows that. Leaving unsettled batches out would cover it, but members may have pruned them.

**Test.** `a_restore_takes_the_settled_side_of_a_fork_from_the_second_archive`.

**Cost.** It reads ahead only within a round, and checks certificates on one thread. That was not measured.
