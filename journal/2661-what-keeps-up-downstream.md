# 2661. What keeps up downstream, and why the ledger keeps two indexes

## The problem

At 500,000 transactions a second the ledger's machine used 3.4 cores, and its one reader got half of the log's rate ([2392](2392-where-the-time-goes-before-the-pipeline.md)). We planned to remove one of the ledger's two indexes of ids, and to spread followers' feeds over members.

## The ledger was not the limit

    cargo run --release -p larkspur-ledger --example posting -- --rate 600000 --seconds 20 --round-ms 2000
    cargo run --release -p larkspur-harness --example readers -- --rate 600000 --megabytes 2400

The log then grows by 229 MB/s. Each command had eight cores of an AMD EPYC for all its parts, with **files in memory**, and ran beside two other benchmarks. These are three runs.

| | |
|---|---|
| The ledger behind 31 posters, at the median and at most, in s | **1.9 and 5.2**, 0.2 and 1.3, 0.2 and 1.2 |
| Its feed over loopback, MB/s | 854, 1,320, 984 |
| Its feed to the SDK over 80 ms | 309, 325, 318 |
| A follower beside it that reads, stores and archives | 567, 724, 672 |
| `larkspur check` | 182, 204, 178 |

We did not find why the first run was slower. The "one reader" of 2392 was `check`, which verifies every sender's signature, on a machine with 2.5 cores stolen. It is still slower than this log.

`perf` on the first command, with the posters and their proxy in the same process, gives a flat profile:

| share of the runtime's threads | |
|---|---|
| Decoding and hashing posts | 20% |
| Writing both stores | 15% |
| Certificates | 5% |
| Looking ids up | 3% |
| **Adding ids to both indexes** | **4.3%** |

So the second index costs 130 ns a transaction, or 0.08 cores at 600,000. We reckon its memory at 2 GB for ids that live 60 s.
**We kept it.** It answers while the first store has a damaged batch, and it is the only index with the ids of pruned batches once the first directory is lost. The two cannot simply share a table, as each has its own secret order and its own watermark.

## A feed from eight members

A follower read all its stripes from one member, which at 600,000 a second would have to send 1.8 Gbit/s more than the others. Now up to seven near members that say they are in sync carry stripes too (`client/src/feed/helpers.rs`).

| option | verdict |
|---|---|
| Each stripe fails over by itself | It needs a second judge of slowness, which cannot tell a slow helper from the reader's own full link. Not built. |
| The feed's existing rival decides, and whoever had the turn is passed over for five minutes | Chosen. A faulty helper costs one reopening in that time. |

`larkspur-appbench old-log` has seven live members on links of 100 Mbit/s. One feed read this many MB/s of a backlog:

| | from one member | spread |
|---|---|---|
| Nearly all batches whole | 9.0, 10.9, 10.1 | 42.0, 44.7, 43.0 |
| One member has them all bare | 7.6 | **17.9** |

In that last run the bare member fetched each batch of its stripes, and held up the others. Helpers are now asked only for what is on their own disks, so it refuses and is passed over.

No follower has yet read a live committee at 600,000 a second, which takes separate machines.
