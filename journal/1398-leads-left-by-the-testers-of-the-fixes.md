# 1398. Leads that the testers of 0.2.0 and its fixes left

Eight independent testers ran 0.2.0, or the fixes in entries 1200 and later. What they showed is fixed, in [the known issues](../docs/known-issues.md), or has its verdict in those entries. These are what they suspected, and had no time to show.

## Seen once

- After [1360](1360-bug-a-lost-closing-proof-was-never-written-again.md)'s repair, a restarted ledger did not prune for the 45 s that the run lasted. Two more runs passed. Its gate begins at the older of its two stores, whose first chunk may have been among those deleted.
- With one chunk lost, a wiped follower on Ethereum said `pruned` of 12 of 50 positions, which may include some before that chunk.
- A follower's settlement port said gRPC `SERVING` while it was `stalled`.
- If a store's first address answers 503 at once, its second was not tried. That was before the order of addresses began to turn.

## From reading

**The ledger** ([1553](1553-bug-five-gaps-in-drafts-and-catching-up.md) has what became of these)

- A stale draft that is shown after a plain restart begins a catch-up, which needs a quorum. With a silent committee, forcing would stop.
- A member that is served as the public gets no draft, and so drops the one that it has.
- After a start, a release does not wait for the transactions of an unreleased round before the last two.
- After a restore, the loss of one copy of `catching-up` ends the catch-up without a quorum.
- An old copy ignores headers of later epochs while it waits for batches.
- The guard of last copies (G23a) refuses a start even if an archive has the batch.
- A member of 0.2.0 overwrites a `ledger-seen` of version 2, where it should refuse it.

**Members and followers**

- `Feeds::is_recent` gives a batch from the future an age of 0. So a spare with a slow clock is informed (R19) by an old batch, on either ledger.
- The simulator never sends `Shown` or `Kept::UpTo`, so it plays neither new path for Ethereum.
- Followers may ignore a posted header of a later epoch, as members did.
- `Pruner::confirm` reads the oldest height once an epoch. If the store prunes past it just then, pruning stops silently.
- `epoch new-keys` uses a `member.key.next` that came back with a backup, even a retired one.
- `setup join --empty-disk` does not check that `data` is empty.

**Archives**

- `Archive::search` probes only powers of two, so `verify` can miss a gap beyond an old head.
- Letting a batch go (X13) believes members of 0.2.0, which skipped batches without that rule.
- A cold closing proof fails every read of the head, and a cold chunk keeps a leaver for ever.
- `volume::check` uses the runtime's blocking threads, which a hung mount could take.

**Clients**

- Python and TypeScript do not compare a wallet's saved proof with its attempt's id, as Rust does.
- If a damaged attempt is moved away, `cancel` says cancelled although the key's proof is there.
- In TypeScript, one liar's `already_sequenced` during a stall stops a wallet's call from sending.
- On Ethereum, Python's and TypeScript's `pay` throw for a key whose attempt is ledger-only.

## Not tried

The Rust wallet and streams, an upgrade on Ethereum or across a change of committee, drafts under load across such a change, and the archive's fixes on S3.
No tester has tried entries 1360 to 1362, or the corrections that end 1203, 1301, 1303, 1307, 1308, 1314, 1324 and 1342.
