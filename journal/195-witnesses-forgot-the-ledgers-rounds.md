# Witnesses forgot the ledger's rounds

**How it showed.** The ledger came back on an old copy while the members restarted too, as after a power cut. It signed its rounds again, differently.
A settled withdrawal was proved dead, thousands of confirmations never settled, and the committee halted.

**Cause.** Members and followers held the newest round only in memory, and the ledger waited 2 s for them, whether or not any had called.

**Fix.** They sync it to `ledger-seen`, a member before its vote for that round leaves (G22a). The ledger waits until a quorum of members has
vouched, for at least 2 s and at most 20 (G22b). A certified header of an unknown round makes it wait the whole 20 s, and can do no more.

**Tests.** `members_that_restart_with_an_old_ledger_stop_it_and_go_on_with_the_true_one`, and `crates/ledger/tests/ledger/witnesses.rs`.

**Cost.** One small sync a round on each witness, and a call a second. While no quorum is up, a start delays forcing and rounds by 20 s, and not 2,
so a ledger that restarts more often than that closes no round then. Members need a ledger that has the call `Witness`.

**Rejected.**
- Saving every round that a member verifies. It would then keep an old copy's rounds too, and stop the true directory with them.
- Waiting for f+1 members: f of them may be Byzantine, and the last one behind.
- Ending the wait at once when all members have called. A follower may be the only witness.
- Noting on disk how long the ledger has waited, so that quick restarts add up. The note could be in the old copy.

**Still open.** If no witness speaks, [no design can know](../docs/spec/ledger.md#what-no-design-can-know).
