# 800. Derive from manifests, and finish the release's blocks

This builds steps A1 and A2 of [700](700-vote-without-the-payload.md). Voters still hold every payload.

## The problem

Deriving a batch read each transaction's flags, network and signature from payloads that had long left the cache, hashed every leaf and signature, and cloned every `Transaction`.
A prototype's deriving thread took 0.5 to 1.0 µs a transaction, so it would be full near a million a second. And a header could not be made without the payloads, as `signatures` hashed all of them.

## What we built

A bundle's manifest (M1), its leaves and the hash of its signatures are computed as it is decoded, on a link's thread. Derivation reads the manifests, and the batch shares its bundles' lists of transactions.
It still reads a payload for the signature of a transaction that gets no slot, which the batch must carry, but the header does not depend on that.
The tree's nodes go to Commonware's `hash_many`, which takes sixteen at a time with AVX-512. `crates/proof` is handed that function, so a merchant's verifier gains no dependency.

`cargo run --release -p larkspur-store --example derive -- 8000 4`, and `larkspur bench --members 4 --topology continent --round-seconds 1` for 5 and 6 s. The builds alternated on an idle 32-core EPYC without AVX-512 IFMA. All three runs are shown.

| | before | after |
|---|---|---|
| ns to derive a transaction, with the look-up of its id | 334, 387, 350 | **248, 225, 221** |
| ns to index and append it | 183, 143, 113 | 120, 111, 108 |
| p50/p99 in ms at 40,000 a second | 138/185, 146/192, 132/180 | 131/179, 136/183, 141/191 |
| thousands confirmed a second, of 250 | 227, 229, 228 | 226, 223, 229 |
| µs of members' CPU a transaction, in those runs | 23.8, 23.3, 23.5 | 23.6, 23.5, 23.0 |

So deriving is a third faster, and deduplicating and hashing together take less than the 0.3 µs that we allowed each. **Whole runs did not change.** The work has mostly moved to another thread, and
derivation does not limit four members on that machine. The micro-benchmark leaves out that moved work. It probably flatters the old code too, as its payloads are small and still in the cache.

## Where it differs from 700

| 700 | here | because |
|---|---|---|
| A bundle with an unfit transaction is malformed. | S3 is unchanged. The manifest has each size, and lists whatever is ledger-only, ordered or foreign. That is 44 bytes a transaction, not 40. | Fitness depends on the committee, which a decoder does not know, so every way in would have needed the check. The release's blocks need the old rule anyway. |
| Every new batch is of version 3. | One whose block names no new bundle is of version 2 (S7). | See below. |
| Any number of parts. | At most 16,384. | 16 MiB could otherwise hold three million, which a verifier would build before it met a transaction. |

Keys are not sorted by the index's shards as a bundle is decoded. A shard depends on the store's secret seed, which a decoder does not have, and the target was met without.

## The release's uncommitted blocks

Members of `df182bc1` that are stopped under load hold blocks that name bundles by the old digest. A client may have an early certificate for such a block's header, whose `signatures` is of version 2.
A new build that derived any other header would break that confirmation.

| option | |
|---|---|
| Refuse such a directory, and drain it with the old build. | Rejected. An idle committee still makes a block a second, so no stop is sure to be clean. It also needs a quorum of old members, which a crash may not leave. |
| Switch versions at a height. | Rejected. Members stop at different heights, so they would have to agree on one. |
| A version in the block. | It works, but bundles need one too, to know which digest to compute. |
| **A version in the bundle, which decides the batch's.** | Chosen. An old bundle has a zero where the new version byte is. The block's names commit to it, so all members decide alike. |

Empty blocks are the trap: the two versions hash no signatures differently, and every later header names its parent. So a block without bundles stays at version 2 for ever.
A Byzantine leader can name an old-style bundle of its own lane. That only chooses between two formats that every reader takes. Members never acknowledge one, so under M5 it would still need the voters' own copies.

`blocks_that_the_release_left_unfinished_become_the_batches_that_it_would_have_derived` cuts a log that the release wrote after each of its first 90 frames, and derives the next block.
