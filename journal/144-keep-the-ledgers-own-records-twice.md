# 144. Keep the ledger's own records twice

## The problem

Disk faults against real processes broke the ledger in three ways.

- After a power loss, one bad bit in the last forced transaction or round looked like a torn write, because the note of the
  file's end was never synced. The ledger then gave one slot two receipts, or signed a round twice.
- One zeroed block in the last settled batch stopped every later start, although all members held that batch. The store
  was the only record of which batches were posted, and it can repair a batch only below one that it still has.
- One start during which reads failed removed the settled history. That was the store's doing, and is fixed there.

[Journal 135](135-two-false-proofs-of-absence.md) had already added one witness for the end of one file. We guessed then that a
power loss together with a bad bit was rare enough to list as a limit. But the result is a false signature, and nothing reports it.

## The options

None but the last was built.

| option | why not |
|---|---|
| Sync the end notes. | The ledger would notice the bad bit, and then stop for good, because nobody else has the record. |
| Fetch lost rounds from members. | A receipt of the open round is held only by its sender, and a round may have reached only a client. |
| Two copies of rounds and forced transactions only. | Lost batches must return lowest first, and the last round names only the highest settled one. The ledger could not check the others as they arrive. |
| Two copies of rounds, forced transactions and headers, and a synced commit point. | Chosen. |

With its own headers, the ledger treats the store as data that can be fetched again, and the tree of headers can
always be rebuilt. The commit point replaces both end notes and the saved round number. [The specification](../docs/spec/ledger.md#storage)
has the rules and the argument.

Two details were not obvious. Headers are written before their batches, so that a damaged store never holds the only
copy of a header. And a round does not settle a batch that the ledger knows it lacks: after a long outage, members
would prune that batch as soon as it settled, and theirs are the only copies.

## What it costs

A post now waits for three syncs in a row, where it waited for one, and a receipt for two. Each batch takes 522 more bytes.
Three alternate runs of each version, on a machine that was busy with other builds, showed the same median lag, and 40 to 80 ms more at worst:

    cargo run --release -p larkspur-ledger --example posting -- --rate 100000 --seconds 8 --round-ms 2000 --round-trip-ms 20

| | the ledger's lag at the median, ms | at most, ms |
|---|---|---|
| before | 80, 80, 100 | 660, 620, 620 |
| after | 80, 100, 80 | 700, 660, 700 |

We did not measure a disk with slow syncs.
