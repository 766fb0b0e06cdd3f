# 2482. Keep batches with bare parts

## The problem

On 31 machines at 350,000 transactions a second, three members with slow links were 4 to 6 s behind. No quorum needed them until a region died. Then nothing was confirmed for 2.6 s, while they fetched whole batches.
To vote again, a member needs only the ids of what it missed: the duplicate check and the header chain read nothing else. But no type, message or record could hold ids without their transactions.

This entry is the storage for that. **No member asks for a bare part or takes one yet**, so the gap is as long as it was.

## What it will gain

`cargo run --release -p larkspur-store --example catch_up` serves 100 batches of 8,000 transactions from one store to another, on one core. These are three runs, in ns a transaction, on a busy machine (Xeon, with AVX-512).

| | bytes sent | serve | decode and prove | index | write and sync |
|---|---|---|---|---|---|
| Whole | 382.2 | 371, 334, 350 | 908, 908, 901 | 189, 164, 178 | 493, 433, 467 |
| Bare | **40.3** | 79, 86, 95 | **156, 159, 153** | 153, 147, 150 | 104, 110, 129 |

So the member that is behind takes in a ninth of the bytes, and does a quarter of the work. We had reckoned 90 ns to prove bare parts. Those runs still had SipHash in the index ([2480](2480-derive-from-manifests-alone.md)).

## Decisions

| question | chosen | instead of |
|---|---|---|
| The type | `PartialBatch`, beside `Batch`. Its fields are private, so whatever it holds has been checked against its header. | Holes in `Batch`. Over a hundred files trust a `Batch` to be whole, among them every verifier. |
| What a record has | Whole ids and each part's hash of signatures, for whole batches too. That is 16 bytes more a slot. | Hashing the payloads to serve bare parts: 900 ns more, at the peers that keep the quorum going. |
| A partial batch without a certificate | Not allowed: both go in one frame. So `Recovered` and the uncertified batches did not change. | It is needed only once members vote without payloads. |
| Payloads that come later | A further record, which a read joins with the first. It shares the writer's sync, and nothing is written twice. | A replacement file, as for damage. That is less code, but takes a file and its syncs for each batch, and each start hashes all of them. |
| The same, if it is written twice or for the wrong batch | The record names its header, and a read takes the union. So the writer reads nothing. | A record that replaces the first. A caller could then drop a part that its vote had promised. |
| Who may resume from one | Only an owner that says so, by `ResumesFrom::PartialBatch`. For others the start fails, and changes nothing. | Going back to the last whole batch, which would drop certified ones. |

Only the options chosen were built. The store never decodes a part's transactions. It does know that a batch's encoding has all parts' fronts and then all their transactions.

`crates/chain/tests/partial.rs` flips every bit of a partial batch and of each whole part. `crates/store/tests/store/parts.rs` has random histories with crashes, damage and lost mirrors, and the scrubber and pruning.
Store 8 opens 6 and 7 as they are. Their batches are served as bare parts by hashing them.

## The interface

| to | call |
|---|---|
| serve ids | `Reader::bare_bytes(height)`, which is the body of message 43 |
| take them | `PartialBatch::from_bytes`, verify `certified()`, `fill_from` the bundles of the member's own block (S9), `Log::adopt_partial`, and write `Record::PartialBatch` with its `Record::Certificate` |
| read a whole batch | `Reader::batch` or `batch_bytes`. `Error::HeldElsewhere` means that a part is bare. Clients are told `catching_up`. |
| complete one | `Reader::partial_batch`, then `fill` each of `bare_parts()` from anyone, and `to_batch`. A wrong part is refused and changes nothing. |
| keep what was fetched | `retain` the new parts, and write `Record::Parts`. For a whole batch from elsewhere, begin with `PartialBatch::whole`. |
| answer for parts (messages 44 to 47) | `Reader::whole_part_numbers` and `whole_parts`, which hash nothing |

## What is left, in order

**1. One reader of whole batches.** While every voter holds every payload, it needs no parts: each batch is whole at f+1 honest members, by V7 and S9. So on `HeldElsewhere` it can ask peers for the batch, as `member/src/repair.rs` does, and then
the ledger and the archives, and compare the header with its own. Messages 44 to 47 are needed only in a network with fewer copies. It should be asynchronous, or slow peers will hold the threads that read the disk. These read whole batches today:

| reader | with a bare part it must |
|---|---|
| `logserver/src/log.rs`: feeds and look-ups | Use the reader, within a budget. Until then `catching_up` sends clients elsewhere. |
| `ledger/src/poster`, by its trait for batches | Decline an assignment, and use the reader for a takeover (G14). Today it would fail. |
| `member/src/pruning.rs`, `logserver::Log::new`, `ethereum/src/unsettled.rs` | Use `partial_batch`, which has the checkpoint, the ids and the forced slots. |
| `member/src/run/standby.rs` | Publish a partial batch. |
| `member/src/serving.rs` | Nothing, to be correct: it says `Lacking`. To gain anything it must pass on the flag of `BatchesRequest`, and answer with `bare_bytes`. |

A closing batch names no bundle, so it is of version 2 and always whole.

**2. Catching up.** `sync/catch_up.rs` can hold `PartialBatch`es throughout, as `PartialBatch::whole` hashes nothing. Set the flag of `BatchesRequest` only under a high load, and only once the member's fresh block is in its log (R12).
Without that last condition a member counts as recovered with payloads missing, and promise N57 fails. These still hold a `Batch` or `Entries`, and need only the header, the checkpoint or the ids:
`Safety::adopt`, `last_certified` and `Appended`; `Recovered::certified` and `Log::new`; `Action::Publish`, the gateway's waiters and its recent batches; `Trees::add`; and the simulator's disk, which now refuses such a record.

**3. Test N57** just after a third of the members have caught up in this way, and plant the omission of `fill_from` as a bug.
