# 1423. Audit: the bound on every port, task set, queue and map

**Found by** a review. Two bugs had been work that started with no bound, so we listed the rest.

We searched `crates/*/src` for spawns, task sets, channels, semaphores and listeners, for fields that are maps, sets or deques, and for vectors that their own file adds to.
We read the lines that add and remove, and the code around those that looked open. **Nothing was measured.** Rows marked † rest on a comment or on [the table of queues](../docs/flow-control.md), and were not traced.
Local variables, libraries' buffers, and the Python and TypeScript SDKs are left out. A lint forbids channels of the unbounded kind.

Below, n is the committee's size, and limits are the defaults. A batch has at most 16 MiB, a block 8, a round 6, and a bundle 256 KiB. A *lane* is 480,000 transactions and 192 MiB, divided by a quorum. *Small* means a fixed size of under about 1 KiB each.

## No bound

| | what | who makes it grow | state |
|---|---|---|---|
| 1 | The ids that a client's search has found (`client/search.rs`) | A server: the ledger, or a follower | [Fixed](1422-bug-a-forged-log-could-fill-a-clients-memory.md). The true log now bounds it. |
| 2 | Blocks above the certified log (`safety/tree.rs`), of up to 8 MiB. With them: derived batches (`ahead.rs`), `chain/log.rs`, `chain/openings.rs`, `wanted_early`, the checker's maps, and `store/tail.rs` | Peers, while views keep failing or no header gets a quorum | Open, and in the known issues. Voters' limits bound the depth, but not the number of failed views. |
| 3 | The index of unexpired ids (`store/ids/memtable.rs`), at 30 to 60 bytes each † | Clients: the log's rate times the lifetime that they choose. 40,000 a second for 5 minutes is 360 to 720 MB in each store. | Open. Only throughput limits it. |
| 4 | Unsettled digests at a poster to Ethereum, 32 bytes a batch, and each store's catalogue, one small entry for each log file | A stalled ledger or archive | Open. The disk fills long before memory does. |
| 5 | The ids of lost and repaired batches, and sets of damaged heights in a store | The node's own disk | Open. The first is in the known issues. |
| 6 | Committees and closing proofs, up to about 224 KiB an epoch. The ledger's seats, alarms, resolved names (`api/dial/names.rs`, never evicted) and watched ledger addresses grow with them. | A quorum, with each plan | Open, by design. |
| 7 | A task for each early batch (`publish_early`). Published batches that are not yet matched or stored (`logserver/log.rs`), beyond 32 MiB | The log, if the gateway's threads fall behind the replica | Open. We found nothing that makes the replica wait for the gateway. |
| 8 | `look_in_log` tasks (`member/epochs.rs`), small, at most one in 300 ms | A disk that hangs | Open. |
| 9 | The output of a program that supplies keys (`member/command.rs`), and a thread for each pipe that its children keep open | The operator's program, for 10 s in a running member | Open. |
| 10 | A client's broken streams, 8 bytes each, for its life | The program, by opening streams | Open. |

## A bound that others can drive high

| what | count | bytes | who |
|---|---|---|---|
| Connections' own memory | 12,000 | About 100 KiB each, charged to nobody † | Clients. It is in the known issues. |
| Chunks read from an archive | 4 ahead in each reader | Up to 512 MiB each, before any check, so 2 GiB | The archive's server |
| Batches that wait their turn in a catch-up | 144 | No limit of its own, so 2.25 GiB | A peer that withholds the first, if the certified ones are that large |
| Batches that a follower has not written | 32 | 512 MiB | The log |
| One feed's stripes | 16 | A message of 17 MiB queued and one being read, and a window of 8 MiB, in each | The server |
| Members' reserve at the ledger | 32n connections | 96 MiB × (f+1), so 3.2 GiB with 100 members | Members |
| A client's submissions | 2^20 for each submitter | No limit of its own | The program, while members are slow |
| A feed's polls, a member's calls for closing proofs, a follower's questions on held claims | Only a rate times a timeout | An answer each | Silent servers |

## Ports

| port | count | bytes | at the bound |
|---|---|---|---|
| Member, clients | 12,000 connections, 256 calls on each, 64 feeds | 256 MiB; 1 MiB a request | The address with the most gives way, or the newcomer gets `overloaded`. |
| Member, peers | 512 handshakes; two connections a peer | Frames of 2 and 16 MiB | A handshake is displaced. |
| Ledger, public | 2,000 connections, 128 feeds of the log and 512 of rounds | 512 MiB; 512 KiB a request, 17 MiB a post | An idle connection is closed first, then as at a member. |
| Ledger, members | 32n connections; 32 feeds of each kind for each member | See above | Whoever holds the most gives way. |
| Follower or watcher, both ports together | 10,000 connections; 4,096 feeds | 256 MiB | As at a member. |
| Admin, on each node | 32 connections | 16 MiB | The oldest gives way. |
| Each of those but the peers' | 256 surplus connections, for 3 s; 64 arrivals, 16 from one address; 4,096 in each of the kernel's queues | | The oldest surplus one is closed. Arrivals wait. |
| `host`'s checker | 255 connections | Histories go to files | It stops accepting. |

## Tasks and threads

Those that start once for each process, epoch, peer or store are left out, as are scoped threads, and sets with one call for each server.

| what | count | bytes | at the bound |
|---|---|---|---|
| Sessions, their calls, and handshakes | As their port | As their port | As their port |
| A server's blocking work | 2 threads, or 4 at the ledger; half for one address | One message each | Waits |
| Answers to repeats from disk † | As much as admission, apart from it | The same | `overloaded` or `already_sequenced` |
| A poster's turn | 16 posts | 32 MiB, and one post | Waits |
| Assigned posts | 8 | One post each | No more start. |
| Forced transactions held while the ledger starts | By bytes, with 1 KiB for the task | 6 MiB | The wait ends. |
| A member's reads of the ledger | 16 | A batch each | Dropped |
| Checks of a feed's batches | 16 in a member, 8 in a follower | A batch each | The feed is not read. |
| Checks of signatures | 4, on up to 12 threads | Blocks that are held anyway | Waits |
| Archives | 8 reads, 4 writes, 4 repairs, 16 lists of headers, 32 checks or probes; 16 threads a directory | A chunk, or 1 MiB of headers, each | Waits |
| Dialling one name | 16 addresses; one look-up | Small | The rest are ignored. |

## Queues

| what | count | bytes | at the bound |
|---|---|---|---|
| Admission, and its waiters † | 22,857 for a client, 7/4 of that for all (31 members) | 9.1 MiB, likewise | `overloaded` |
| Checked transactions, to the replica | 2,048 chunks | The lane's credit † | `overloaded` |
| The own lane | 256 bundles sent | A lane | Admission waits. |
| Each other lane | 512 bundles acknowledged, and 512 waiting | A lane of each | No more are acknowledged; the oldest that waits is dropped. |
| Unverified bundles | 128 | 512 KiB | Verified at once |
| Unread answers † | By bytes | The port's 256 MiB | The stream is not read, and then closed. |
| To each peer | By bytes | A lane and 32 MiB | The link is closed. |
| From each peer | 128 on each of two channels | 2 and 16 MiB | The link is not read. |
| A peer's requests for batches | 16 | Small | Dropped |
| Records for the disk † | 64 | A block or batch each | No votes |
| Syncs, and jobs for workers | 1 each; 4 writes of the safety state | | The caller waits. |
| Rounds that a member has not absorbed | 8 | 48 MiB | Not read |
| The ledger's commands | 4,096 | The port's memory † | The caller waits. |
| Its open and unreleased rounds | 29 unreleased | 168 MiB † | `inbox_full` |
| Its assignments | 64, or 2n | Small | None is given. |
| A client's driver and sessions | 1,024 and 16 messages | Its submissions | The sender waits. |
| A client's feed | 4 updates; 16 rounds | A batch each | Not read; the newest round is replaced. |
| A channel's unsent requests | By bytes | 32 MiB | No call begins. |
| Log lines | 8,192 | No limit of its own | Dropped |

## Maps and caches

Maps with one entry, or a fixed few, for each member or source are left out.

| what | count | bytes | at the bound |
|---|---|---|---|
| A server's leases, parties and shares | Its connections and feeds | Small | Removed with them, or swept |
| Fast origins | 16, and 4,096 counted | Small | The oldest goes. |
| Admission's queues, scheduler and debts | Active connections, and 4,096 idle ones; debts until paid | Small | Idle ones are forgotten. |
| Checksums of ids, and admitted ids | 2^22, and 100,000 | 8 MiB, and small | The oldest go. |
| Traces | 1,024 | Small | No more are sampled. |
| Acknowledgements | 1,536 for each member and lane | Small, but n² of those | The oldest goes. † |
| Shares, QCs, votes | 256 heights, 64, and 32 for each member | Small | Ignored, or the oldest goes. |
| Sequenced blocks kept for peers | 16 | 8 MiB beyond their batches | The oldest goes. |
| Missing items, and requests for them | What the held blocks lack | Small | See 2 above. |
| A member's backup of the ledger | 8,192 rounds | 32 MiB of slots | The oldest round goes; no more slots are asked for. |
| The ledger's unexpired slots | One lifetime's rounds † | Small | They expire. |
| Its shares of a round | One for each slot † | Small | |
| Its proven rounds, and hashes of forced ids | 32, and 1,024 rounds | The hashes take 64 MiB. † | The oldest goes. |
| Its catch-up | The signed rounds that it lacks; a draft for each member of each epoch | Small | Cleared at the end |
| A store's indexes and trees | 8 indexes; 1,024 files | The trees' places take 80 MB. † | The oldest goes. |
| A follower's held claims | 4,096 | A certified header each | The client is told to come back. |
| Its rounds, headers and known losses | 16, 1,024 and 1,000 | Up to a round each; small | Evicted, or only logged |
| Its alarms | Kinds plus members, for each epoch | Their proofs | Counted only |
| Archives' slow objects | 1,024 | Small | Cleared |
| Ethereum: searches, digests and nonces | 4, 1,024, and those not yet in a block | 6 MiB a search; 64 MiB an answer | The oldest goes. |
| A client's digests, headers and searches | 2^20 for each feed, 512, and 16 | 32 MiB of digests | The oldest goes. |

## Not done

Only for channels is a bound the only way to make one. Nothing enforces that for tasks, deques or maps.
