# 327. A ledger on old copies of both directories stopped, and did not catch up

**How it showed.** The check of promises, in the runs `old-ledger` and `old-receipts` (B2, B15). Nothing settled until the true directories were put back.

**Cause.** Witnesses kept enough to expose an old copy, and too little to mend it. A log has each absorbed round's transactions but not its signed header, and nobody had the open round's transactions.

**Fix.** Members keep a backup of the rounds, and of the slots that their log has not absorbed (G22e). An old copy saves what it was shown as its target, and takes back rounds, slots and batches from anyone,
each under its own signature or a certificate (G22f). It signs again only at the target, and once a quorum has vouched ([334](334-five-faults-of-the-catch-up.md) changed that). It still stops if it has contradicted itself. If something is gone it stays up and refuses,
because it cannot know that nobody will bring it.

**What we rejected, or had to change.**

- Rebuilding rounds from the log's checkpoints. It cannot give the rounds that are not absorbed yet.
- A receipt with each transaction. An id leaves out the sender's signature, which the round's header covers, so a sender could have swapped that. And slots of two histories could have been spliced. Hence the chain in signed slots.
- The bounded wait of G22b. One Byzantine member would have shown a little, and the ledger would have signed the next round again 20 s later.
- Refusing calls at once. The fault player's audit failed that, though the catch-up took only seconds. They now wait.
- Telling everyone of a receipt before members had it. A stranger who polled would often have held one whose transaction no member had.

**Cost.** Members download each forced transaction twice, and sync a second file for each answer that has news. They hold up to 35 MiB for it, and see a forced payload before its round closes.
**One case is less safe than before.** If the ledger signed while no member could hear it, and then comes back on a copy that is older than what members saw, it used to stop. It now catches up with the members,
and signs those slots and rounds again, as it always did on a newer copy. [Nothing can tell it apart](../docs/spec/ledger.md#what-no-design-can-know) from a ledger that stopped with the members.

**Tests.** `crates/ledger/tests/ledger/catch_up.rs`, which restarts the ledger after every piece, in random orders, and with either directory a step behind. With real processes, the two runs now hold, and so does the new `old-ledger-flap`. So does `members_that_restart_with_an_old_ledger_bring_it_up_to_date`.
Seven tests had demanded that the ledger exits. They now demand that it signs and denies nothing, also after a restart, or that it has everything back.
