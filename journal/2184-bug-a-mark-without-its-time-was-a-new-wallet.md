# 2184. Bug: a mark without its time was a new wallet

**Found by** an independent tester ([1897](1897-bug-two-copies-that-still-pay-again.md)). A backup that had only the mark, and was restored by `cp -r`, paid every key again.

**Cause.** The machine's note of the wallet's identity was named by the mark's time.

**Fix.** The note is named by the network and the path, and holds that time. Entry 1897 rejected this, because a new wallet in that place gets the old one's identity. But the two directories are the same, byte for byte, so one rule must serve both, and only this one never pays twice. The network is in the name so that a new `larkspur dev` starts afresh.

**Tests.** A new case of `an_old_copy_finds_in_the_log_what_it_lacks`, in all three SDKs. It replaces the expected failure, and also requires the very same transactions.

**Cost.** A mark that is made by hand where such a wallet has been no longer starts a new one. It searches first, and then knows the old keys of its sender. If the old wallet is still in use elsewhere on the machine, each keeps taking itself for a copy. `create` always makes a new one.
