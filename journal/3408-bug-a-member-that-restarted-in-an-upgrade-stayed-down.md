# A member that restarted in the middle of an upgrade stayed down

**Who found it.** An independent tester.

**How it showed.** After the epoch had closed, members ran their `next_binary`, and had written store version 8. Their service still started 0.2.0, which refused that data. In the opposite case, a new binary that was started too early wrote version 8 before it found that it was too new, and then neither release could run.

**The cause.** A member opened its store before it decided which binary should run. The tests' next release was a copy with the same version of the store.

**The fix.** The decision comes before the store is changed (N13). A store of a later version sends the member to its `next_binary`. A store of an earlier version is left alone until the committee has been upgraded, and meanwhile the member only fetches closing proofs.

That cannot mend the binaries that are released. So the steps have changed: the new binary is installed first, and the old one is kept beside it as `larkspur.previous`. Until the epoch has closed, the new one executes the old. The service's command is then right at every moment, also where a follower shares the path.

A wrapper that tries the old binary and then the new could not execute the first in its own place, so signals would miss it. A setting for the old binary's path would make the old binary refuse `member.toml`.

**What it cost.** The steps of an upgrade have changed. Whoever upgrades from 0.2.0 by the old steps still has the bug, as it is in that binary. A binary that waits in this way serves no port.

**The tests.** `crates/cli/tests/system/upgrade_restarts.rs`, on the data of 0.2.0. `testing/released/upgrade.sh` now kills a member at each step, with the real old binary.
