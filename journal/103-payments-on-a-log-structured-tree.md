# Payments on a log-structured tree, with a homomorphic state hash

**The goal.** 40,000 payments a second over 2 million accounts, in a real embedded database, with a state
hash that two copies can compare. That leaves one thread 25 µs for each payment, which reads two balances
and writes two balances and a receipt.

## The database

| option | verdict |
|---|---|
| redb, a copy-on-write B-tree | Not built. A batch touches about 2,500 random balances among some 25,000 leaf pages, so nearly every balance costs a page of 4 KiB: about 300 MB/s of synced writes. |
| RocksDB | Not built. It is the usual choice, but it would add a long C++ build for everyone who runs the tests. |
| fjall, a log-structured merge tree in Rust | Chosen. A commit is one append and one sync, and is atomic across keyspaces. |

## The state hash

Hashing all balances for each batch is out of the question, and a Merkle tree adds about 20 hashes and node
writes for each balance. A hash chain over the changes is cheap, but says nothing of what is on the disk. LtHash
hashes the *set* of balances, costs two operations for each change, and can be computed again from the database,
which is what `audit` does. The price is that there is no proof of a single balance.

## Making it keep up

All of these are `larkspur-appbench payments` on a 32-core machine that had a load average of 30 to 120 from
other work, so they compare only roughly. Their reports were not kept.

| build | result p50/p99 ms | opening after SIGKILL | the first catching up |
|---|---|---|---|
| fjall's defaults, and 256 MB of cache | 2,292/4,993, on loopback | 10.4 s | 23 s |
| A cache of balances, 16 MB memtables, a 64 MB journal, 128 MB of cache | 209/2,994, on `continent` | 1.7 s | 41 s |
| Filters and indexes pinned, no compression of balances, 256 MB of cache | 205/414, on `continent` | 1.3 s | 3 s |

Timers in the first build showed 6 µs a payment for reading, 3 for hashing and 10 for the commit. We guessed that
reads were simply slow, and cached the balances. That helped the median, but a restarted copy, whose cache is cold,
could barely gain on the log. Our explanation is that a table's Bloom filter is larger than one shard of fjall's block
cache, so that it was read again for every look-up. The third build changed three things at once, so that is not proved.

The published figures are in [journal 725](725-one-table-for-one-commit.md#a-follower-and-an-application).
