# 3307. Bug: a network whose file named an earlier protocol could not be restarted

**Found by** an independent tester, on a network of 0.2.0 that had changed its committee once.

**Seen.** `approve` refused the plan, which named protocol 10, and advised the old release. That has no `restart`.

**Cause.** `restart plan` copied the current file's protocol, and `approve` demands the binary's.

**Fix.** The plan names the protocol of the binary that writes it. The new members start on new disks, so no other could ever be approved. The summary shows the change.

**Cost.** None.

**Test.** `a_plan_names_this_binarys_protocol_though_the_committee_spoke_an_earlier_one`.
