# 189. Both copies of the safety state were on one disk

**How it showed.** The review of storage and the check of promises both forked the log with old disks. The two safety files guarded against damage, but went
back in time together, and the member could not know.

**Fix.** `mirror` in a member's configuration names a directory for the second file (W18). The rule that picks the newer file (W2), and the one for a log that is older than
the safety state (R9), already covered the rest. One rule is new: three files could outvote a fourth that named another store, but here those three share a disk. A start now refuses instead.

**Tests.** The store's `mirror` tests put either disk back by one to four writes, empty it and remove it. In
`members_with_mirrors_carry_on_after_their_data_is_rolled_back_or_wiped`, two of four members lose their data at once, which without mirrors stops the committee for good.

**Cost.** Nothing without a mirror. With one, a sync takes as long as the slower disk, and the failure of either stops the member.
An old mirror beside empty data is believed, where empty data alone was known to be lost. That takes two faults, and the runbook says to empty both.

**What we did not do.** The log is not mirrored, as peers and the ledger have it. `init` and `dev` make no mirror, as they have one disk.
