# 436. Three known issues of the ledger that stay

None of them loses data or gives a wrong answer. We wrote no code for these, apart from the trials of [435](435-probes-shrink-on-a-narrow-link.md).

**A long slow spell delays posting beyond a short round.** A member learns that the link has recovered only by a probe. To find out within a round, all members must probe in every round, and a probe is at least one batch.
At the peak load, 31 of those every 4 s fill a narrow link by themselves, which is the fault of [259](259-probes-filled-the-ledgers-link.md). Smaller probes in place of the pause did harm on a link with room (435).

**A ledger that keeps restarting closes no round.** A start that follows many short runs has the same disks and messages as a start on a copy of them, whose witnesses have not called yet.
If the first may sign before its wait is over, so may the second, and then a slot has two receipts. [The specification](../docs/spec/ledger.md#what-no-design-can-know) has the argument. We keep the wait.

**The ids of a lost and repaired batch stay in memory.** A fix has two parts, and both change the index that members use to refuse duplicates.

- The ids must go to a run. The runs that span the batch were written without it, and their sizes are in the manifest, so they cannot take them. It needs a new kind of run, with its own rules for rebuilding, for a lost tail and for pruning.
  A mistake in any of those denies an id, and so gives a transaction two positions.
- A start must not read replacements. But reading them is how it finds one that a copy has cut short ([430](430-a-copy-lacked-a-replacement.md)), so the manifest would need each one's summary and length.

The issue costs only memory and time at a start, and the README says how to be rid of both. We judged the risk to be greater than that.
