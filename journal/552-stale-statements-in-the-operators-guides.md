# 552. False and stale statements in the operators' guides

**How it showed.** An independent tester held `docs/operate` against real processes and the code, and listed twenty statements there that we have since corrected.

**Cause.** Most were true before an earlier fix: the numbers of open files, the mirror's thresholds, and what a roll call recovers. The tests run the guides' blocks of shell, and not their prose.

**Fix.** Two became true with [550](550-a-member-cut-off-from-the-ledger-never-pruned.md) and [551](551-join-advised-spending-the-permit.md), and the others are rewritten. Two of those could do harm: the set-up mounted the data disk
after making the founding disk, and a failing `/livez` was a reason to restart a member that had halted on a fork.
Four alerts are new, on metrics that the guides already told operators to watch. Each has a unit test in `alerts.test.yml`.

**What is left.** No supplied rule covers a follower, as the network of `deploy/test.sh` has none. No metric shows restarts, or that the ledger has repaired damage from its other directory. This build still prints `0.1.0` as its version.
