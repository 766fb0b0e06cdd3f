# 490: Another namespace kept an aborted volume alive

**How it showed.** Twice, after a power loss that the harness played, a member exited with "Read-only file system". A developer saw it in `a_whole_committee_restarts_unaided_after_a_kill_and_after_a_power_loss`, and we saw it in
`bench_plays_every_kind_of_row_and_every_fault_and_no_promise_is_broken`. There a second member was then wiped, so a confirmation did not settle.

**Cause.** The harness aborts the volume's file system, unmounts it and mounts it again. A mount namespace that any process had made meanwhile held a copy of the mount, so the same aborted file system came back.
The store's tests of a small mirror make such namespaces, and run beside these.

**Fix.** The harness removes the mount point and makes it again, which detaches the copies. No test's limits, timing or workload have changed.

**Test.** `a_volume_comes_back_though_another_namespace_has_a_copy_of_its_mount`.

**Cost.** None. The fault player in `testing/faults` has its own volumes, and is unchanged.
