# 1205. Bug: an old first certificate made members replay the history

**Found by** the simulator, in [570](570-a-late-first-certificate.md).

**Seen.** Three members that had lost `data` under 0.1.0 started with the ledger down. The fourth, on an old disk, showed them an old certificate, and they fetched the whole history from there.

**Cause.** They chose their start by a quorum that knew only its own disks.

**Fix.** That of [1203](1203-bug-old-disks-contradicted-a-settled-confirmation.md). The upgrade from 0.1.0 restarts every member, so none chooses a start until one has the ledger's certificate. An operator's signal still lets them go by the old one.

**Test.** `an_old_first_certificate_does_not_make_members_with_lost_logs_replay_the_history`, which was expected to fail until now, and is otherwise unchanged.

**Cost.** None beyond that of 1203.
