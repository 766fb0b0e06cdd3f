# Keep the last expiry with the header

## The problem

[143](143-a-lost-batch-blocks-only-its-own-ids.md) let the ledger go on without a batch that every member had pruned. Two attacks still stopped it for good:

- It lost its newest log file. The store took batches only in order, and members had pruned the first of them.
- It lost the references of a pruned batch and of a live one. The only bound left on the first one's expiry included the second's.

Both have one cause. What the ledger needed to know about a lost batch was kept in the store that had lost it.

## The argument

The ledger needs its headers, its rounds, and to know whether an id that it is given has a position. Members prune a batch only when
no id that expires as early can be sequenced or forced. So one number, the batch's last expiry, stands in for a batch that nobody has.
[The specification](../docs/spec/ledger.md#why-it-goes-on-without-any-batch-that-nobody-has) has the steps.

## Options

These were weighed on paper.

| option | verdict |
|---|---|
| Begin a log file whenever a round closes. | It helps only if just the newest file is lost, and each file is allocated in advance. |
| Keep every id twice. | 24 bytes a transaction in each copy, for ids that nobody can present again. |
| Keep posting lost batches in order, and skip only those that nobody offers. | Two kinds of repair remain, and the ledger cannot know that nobody has a batch. |
| **Keep the last expiry with both copies of the header, and let the store have gaps.** | Chosen (W17, G17). It takes 8 bytes a batch in each copy. |

A lost batch is now just a damaged one, so the second kind of repair is gone, with `lost_batches` in the status. Members' files are unchanged.

The price is paid after a large loss. Each batch that comes back is posted alone and gets a file of its own, and its ids stay in memory, as
they already did after the loss of an older file. We have not measured the loss of a whole store at peak load.

## What the argument and the tests found

- The bound must be exact. It was rounded up to a second, as the index is, but the next batch may hold an id that expires a millisecond after
  a pruned one. Members keep the rounded bound, because they must agree on ids that differ only within a second.
- A damaged run of ids could not be rebuilt without a damaged batch, and failed every look-up in its seconds. That batch is now left out of it.
- A start excluded a range of damaged batches only if the first of them had no reference. With a gap after a damaged batch, that would have denied
  the gap's ids. Each height is now judged alone.
- A test that deletes and zeroes random files found that our first version refused a log that ended in a batch without its certificate.
  It then passed 300 seeds; the suite runs 12.

With four members as real processes, pruning after 1 s and nearly idle, we struck the ledger eight times: its newest log file twice, its whole store
twice, and about 60% of that file's blocks four times. Each time a new payment and an unexpired one settled, and forcing worked.
