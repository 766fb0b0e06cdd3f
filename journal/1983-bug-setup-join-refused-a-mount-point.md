# 1983. Bug: `setup join` refused a mount point

**Found by** an independent tester. A new volume as `data` or `mirror` was "not empty".

**Cause.** The command has its own check, which runs before the permit is spent. Unlike the store's and the ledger's, it counted `lost+found`.

**Fix.** It passes over that name.

**Test.** `a_mistake_in_joining_does_not_cost_the_permit`, which had used that very name as its mistake. It now uses another, and joins with `lost+found` in place.

**Cost.** None.
