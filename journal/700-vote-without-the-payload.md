# 700. Vote without the payload

**Members do not vote like this yet.** [800](800-derive-from-manifests.md) built the manifest and version 3 of the batch, with some changes. This entry is the design to build from. It marks each claim: **[X]** explored exhaustively in `testing/model/src/lanes`, **[M]** measured on a prototype's
processes, **[S]** played in the simulator, **[R]** only reasoned. The prototypes were thrown away, each of their figures is one run, and pairs are p50/p99 in ms.

We sketched how members could order bundles without waiting for their payloads, and modelled the sketch before building it. Four things changed:

1. **The sketch could lose confirmed data.** A report outlives the disks that it rests on, and forgetting reports when a member starts does not prevent that. The repair is a lease on acknowledgements (M4, M9).
2. **The sketch let Byzantine members depose honest leaders.** They could make a bundle due at the voters that the leader could not safely propose. The repair is to relay reports, as in Bracha's broadcast (M3).
3. **Lanes need no chains.** Today's block, which names each bundle, keeps every promise with three rules fewer.
4. **The header keeps its version.** The batch gets one of its own, so the contract and every verifier of pre-confirmations stay as they are.

## The problem

A voter must have a block's payloads on disk (V7). So data moves inside the leader's deadline, and the slowest member that a quorum needs sets the pace.

On 31 eight-core machines, a prototype with larger blocks and derivation on its own thread carried 500,000 a second at 399/2,089 for the first 5 s and 214/299 after, and about 600,000 at most.
**With ten members frozen it collapsed** [M]. Thirteen views failed in 6 s, eight of them under leaders that were up. Nothing was confirmed for 4.6 s, and 1.6 million transactions were refused.
One member that every quorum needed was at height 96 when another was at 134. We did not trace the cause further. In the simulator, a log write of 30 ms alone gave 300/382 at a million a second with ten down.

Byzantine lanes cause the same thing at low load ([460](460-five-rules-against-the-stockpile-failed.md)). Each cell is the honest leaders deposed, and the longest wait in ms, over three seeds. The bound is 1,450 [S].

| rule | stockpile, 1 Gbit/s | 300 Mbit/s | four members | halves, under load |
|---|---|---|---|---|
| today | 3 to 4; 687 | 3; 1,569 | 4; 1,568 | 5; 938 |
| blocks of 12 MiB, no optimism | 3; 896 | 4; **2,905** | 4; 1,535 | 5; 1,735 |
| vote on f+1 acknowledgements | 0; 707 | 0 to 2; 1,418 | 0; 1,271 | 0; 1,173 |
| and blocks of 12 MiB, 72 uncertified | 0; 686 | 0; 2,047 | 0; 1,259 | 0 to 1; 1,909 |
| and no optimism | 0; 662 | 0; 1,940 | 0; 1,112 | 0; 1,297 |
| **and fetch only ids** | **0; 290** | **0; 872** | **0; 915** | **0; 277** |
| the same with today's optimism | 0; 293 | 0; 973 | 0; 815 | 0; 287 |
| the same with no optimism, and today's blocks | 0; 293 | 0; 890 | 0; 691 | 0; 277 |

So larger blocks alone make it worse. Voting without the data saves the leaders but not the clients, as a certificate needs the members that lack it. Deriving from ids helps both.
Five more known issues stopped failing with it: rejoining at 85% load and at 30 Mbit/s, and the three of recovery on 100 Mbit/s. `acknowledgements_of_stuck_lanes` still failed.
**That prototype only charged fewer bytes for a fetch.** Its acknowledgements waited for no disk, it never fetched payloads later, and it did not meet 460's primed attacker.

## The rules

A member's *stamp* is the log time of its last committed block, derived or not. The *lease* W is 10 s of log time. V1 to V6, V8 and V9 do not change.

| rule | when | a member | because |
|---|---|---|---|
| **M1 (manifest)** | a payload comes, from its lane or by a fetch | computes its manifest, and from that its name. It checks a fetched manifest or payload against the name that it asked for. | A payload never travels with a claimed manifest, so the two cannot differ. |
| **M2 (acknowledge)** | a bundle is synced to the data directory **and the mirror**, and L4 allows it | acknowledges it to all by its full name, with its stamp. It needs no committed bundle for that. | A crash, or the loss of one directory, must not cost a copy. A hole in the log must not stop a lane. |
| **M3 (report)** | it has a **quorum's** acknowledgements of one name, **or f+1 reports** | reports it to all at once, with a stamp **no later than any of those**. It takes the newest such set. | f+1 honest disks have it. A report must not renew their leases. By relaying, a quorum's reports at one honest member become a quorum's at all. |
| **M4 (lease)** | it judges a block | counts a report only if the log time of the block's **parent** is at most W after the report's stamp. | A forgotten acknowledgement then stops counting at a point of the chain that its sender can find. |
| **M5 (vote; replaces V7's holding)** | each bundle of the block is *stored*: on its own disks, or reported by **f+1** members | votes, after syncing the block and its round. The rest of V7 stays. | One of f+1 reports is honest. |
| **M6 (safe and due; replaces L5)** | a **quorum** has reported a bundle, by M4 | proposes it, whether or not it holds it. It is due (T4) while that holds with half of the lease to spare, for it and for all before it in its lane. | f+1 of those reports reach every voter. What is due is safe at the leader within two message delays. The margin and the order are [R]. |
| **M7 (verdict; replaces K2 and S2)** | it has checked a **bundle**, or f+1 members claim that it is good, or that it is **bad** | derives from the manifest, and gives shares. A bad bundle loses its own transactions only. | Verdicts are facts. A lane's bundles may have different holders, so nobody need be able to check a whole lane. |
| **M8 (keep)** | it has acknowledged a bundle, or voted on its own copy | keeps it, across restarts, until the **committed** log has passed its cursor without it, or it is settled and W5 allows pruning. | A rival with a QC may never commit. |
| **M9 (refill)** | it has started, **from any disk** | is *whole* once it has committed a block whose log time is at least W after its fresh block's (R12, R3), and has on both disks the payload of every unsettled bundle up to there. It is not ready before. It waits for nothing that is uncommitted. | No start can tell that its disk is current. Until it is whole, an old or empty disk counts toward f. It may acknowledge and vote meanwhile. |

**Why nothing is lost.** A QC has f+1 honest votes. Either each voter had the bundle, or one had an honest report, which rests on f+1 honest acknowledgements within the lease. Call those f+1 members its keepers.
A keeper that has since lost its disks had voted, or stamped its acknowledgement, before its fresh block was made. So the block is no higher than the one that M9 waits for, or can never commit.
Each keeper therefore has the payload or is not whole. With at most f of the latter, one has it and the others can refill. This holds beside f Byzantine members, as step 15 of the specification does today.
For a certified height, the whole batch stands for its bundles. R12's exception for keys that have never run applies to M9 too.

**Optimism (L8) stays** [R]. A leader may propose a bundle that it holds and that is not safe yet. Voters then need their own copies, which M5 allows and the model covers. Each lane has a fixed budget for this: 50 ms of the link, divided by f.
A lane loses it for a minute when **f+1 different members** have had to ask for its bundles. The sketch counted any request, so one Byzantine voter could have slowed every honest lane.
Optimism is worth keeping: at a million a second, 1 MiB gave 197/240 and 8 MiB 182/217, or 248/295 and 215/251 with ten down [S].

## What the model found

It has 3f+1 members, of which f are Byzantine. One of those has the lane, with three rivals for the first cursor and one bundle for the second. The rivals are an ordered transaction, a forged signature, and a false manifest.
They lead every view, acknowledge, report and claim anything, and serve nothing. Honest members crash in mid-write, start from their mirrors, and come back with any subset of their bundles. Up to f are refilling at a time.
Stamps are kept as ages, so **the number of blocks and of lost disks is unbounded**.

In every state, what has a QC and is unsettled must be on f+1 honest members, less those that are refilling, and so on at least one. All ways to derive it must agree. Nobody may need a payload to vote for what is safe or to derive it.
What is due at one honest member must become safe at all.
And if the faults stop and the Byzantine members fall silent, all must become whole, and the lane's next bundle must become due.

| `larkspur-model lanes` with | states, chained | unchained, without the three rules of chains | seconds of one core | in CI |
|---|---|---|---|---|
| `--faulty 1 --pipelined` | 329,196 | 339,432 | 1.3; 1.5 | yes |
| the same and `--numbered`, which does without symmetry | 1,871,154 | not run | 9 | |
| `--faulty 2 --pipelined --bundles first,second` | 935,357 | 710,298 | 4.6; 3.4 | yes |
| `--faulty 2`, with all four bundles | 22,898,132 | 18,763,777 | 130; 112 | |

Each rule has a switch, and the tests demand a run that breaks the promise named. Below, a, b and c are honest and z is Byzantine. *Lost* means that a bundle has a QC and no honest copy.

| `--without` | the run | result |
|---|---|---|
| `lease` | a and b acknowledge, and it is reported. b loses its disks and refills, which leaves out this bundle as it is not ordered. Then a does. z proposes it on the old reports. | lost |
| `lease`, with `--forget` (**the sketch**) | The same, but all who hear of b's start forget its acknowledgements and every report. a does not hear, and reports again. Of seven, one such member is enough even if a quorum of the others has answered. | lost |
| `report-keeps-stamp` | The same, with a report that is made just before b's acknowledgement expires. | lost |
| `lease-at-parent` | The same, as voters judge the lease at their own last commit, and the block is two heights above that. | lost |
| `outlast-lease` | b is whole at its fresh block, and the next block counts its old acknowledgement. Then a loses its disks. | lost |
| `refill-payloads`, `refill-at-every-start` | b is whole with only the manifest, or trusts an old disk. Then a loses its disks. | lost |
| `quorum-acknowledges` | Only a and z acknowledge. It commits, and a loses its disks. | lost |
| `sync-first`, `mirror-first` | a and b acknowledge too soon, and each crashes or starts from its mirror. | lost |
| `acknowledge-by-name` | Acknowledgements of one rival count for another at the same cursor. | lost |
| `honest-report` | z alone reports a bundle that nobody has. | lost |
| `keep-unordered`, `keep-until-rival-commits`, `keep-until-settled` | a drops it for room, for a rival's QC, or at the commit. b loses its disks. | lost |
| `match-manifest`, `manifest-names-predecessor`, `honest-claim` | Holders derive one thing, and the others another. | two headers |
| `quorum-reports` | The leader has z's report and one honest one. Voters get only the honest one. | waits for the payload |
| `relay-reports` (**the sketch**) | z acknowledges only to a and b, which report. z reports to them too, so it is due there. The leader c has two reports of the three that it needs. | c is deposed |
| `claim-bad-bundles` | c lacks a forged bundle, and can get no verdict. | waits for the payload |
| `refill-only-committed` | b waits for a bundle that z acknowledges and never serves. | stuck |
| `hold-ancestors` (chains) | a and b acknowledge a tip without its parent. | lost |
| `skip-committed-ancestors` (chains) | c lacks a parent that has settled, and never acknowledges that lane again. | stuck |
| `check-descent` (chains) | A tip descends from a rival of the committed bundle, so the difference of their running loads understates the block. | B5 is broken |

**What it does not show.** It shares no code with members. It takes agreement on blocks from the voting model, has at most two blocks in flight, and counts the lease in blocks. It has no time, bandwidth, rounds, incarnations or epochs.
Members always send all that they may, which can only add QCs. Derivation, claims and who hears a report are small tables and counts, so the switches for the header, for waiting and for relaying confirm thresholds and little more.
The sketch did not say how to forget, so `--forget` is our reading of it.
Everything from here on is **[R]**, unless it is marked.

### Repairs that we rejected

- **Refill whatever peers have acknowledged.** A Byzantine peer then keeps a member from ever being whole [X].
- **Void all reports at each start nonce in the chain.** That is safe with stamps too, but Byzantine members could void them in every block. With a lease, a start changes nothing at any other member.
- **Signed acknowledgements in the block.** They go stale in the same way, and cost a signature for each bundle at each member.
- **A lease in heights.** An idle committee makes one block a second, so a member would take minutes to be whole.

W must outlast the 7 s by which leaders can make log time jump (V7), and the second between repeats (below). The price is that **a member is ready at least 10 s after each start**. It may already abstain for a term of 10 s.
After a longer halt, the first block still counts old reports, and the next needs new ones, which costs about five message delays once.

## One design for latency and throughput

### The manifest and the name

    manifest = lane ‖ cursor ‖ bytes: u32 ‖ list<Id> ‖ list<(index: u32, predecessor: Id)> ‖ signatures: Digest
    signatures = H("larkspur/bundle-signatures/v1", each transaction's 64 bytes, in order)
    digest = H("larkspur/bundle/v2", H("larkspur/manifest/v1", manifest) ‖ the member's signature over that hash)

A name is today's `BundleRef`: lane, cursor, digest and load. A fetched manifest comes with the member's signature. Indexes rise strictly. The id has the expiry, and the predecessor is for S6, which is all that `derive.rs` reads but fitness.
The sketch had a bit for that. Instead, **a bundle with a ledger-only, oversized or foreign transaction is malformed**, as the gateway already refuses those. That deletes `Exclusion::Unfit` from derivation.
A manifest takes 40 bytes of an ordinary transaction's 382, and 84 of an ordered one. A round's forced transactions have no manifest: voters hold them whole, as today (L9).

### The block

It stays a list of names, and each lane's last is its tip. Only the limits grow: 8 MiB, so that a block and a round of 6 MiB fit a batch's 16 MiB. The prototype's 12 MiB did not.

The sketch chained bundles and named only tips. That holds too [X], but a voter without manifests can check descent and size only if the block has each link, which is the list again.
Nor would all that is due fit one block, as a batch is bounded. At a million a second each of 31 lanes fills 47 bundles a second, which is under one in a tick, so a tip would replace about one name.
Without chains, a member that comes back can also acknowledge new bundles before it has any old one.

### The tick and the acknowledgement vector

Every 16 ms, a member writes one control frame to each peer, and none if it has nothing to say. A proposal, vote, order vote, early share or timeout does not wait: it leaves at once, and takes the pending tick with it.

| field | |
|---|---|
| stamp | Of the acknowledgements in this tick. |
| acknowledgements | For each lane with news: the first cursor, and then a digest and a load for each bundle. Each is sent once on a link. |
| reports | Only the cursor, if the sender's last acknowledgement of it on this link has that name, and otherwise the whole name. One byte says how far its stamp is before the tick's, in 64 ms, rounded up. |
| claims | For a block, two bitmaps over its bundles: good and bad. |
| the rest | The committed rank (V9), final shares, complaint, ping and time. |

A member repeats an acknowledgement or report of an uncommitted bundle on a new link, and when it can give a stamp 1 s later than the one that it sent. Receivers keep the newest stamp for each sender and name, within L4's 1,536, and in
running totals, so that no step scans. Safety does not depend on links being up or on R14.

The sketch's vector had a byte or two for each lane, and **one hash for all**. That fails: one equivocating lane makes the hash differ, which voids the vector for every lane. Without digests it loses data [X], and a lane can find collisions of short ones.
So a member receives about 44 bytes for each bundle and peer: 2.6 MB a second of 31, and 11 MB of 100 with bundles every 40 ms (0.4 ms × n). It gets 6,200 ticks a second of 100, beside the votes.

Today a member of 31, 64 and 100 gets 11,200, 23,900 and 36,900 messages a second, and its replica takes 0.23, 0.47 and 0.79 cores. Acknowledgements are 29 MB of that at 100 [S].
Acknowledging only to leaders cut the replica to 0.38 cores [S], but saved only 8% on real processes, as writes hardly fell [M]. So the tick cuts writes and steps, and not just messages.

The latency prototype's changes fit this. With clocks slowed 3.5 times, from 136/186 and 38.4 µs a transaction, each alone gave [M]:

| change | result | here |
|---|---|---|
| Five spare checkers | 126/172, 37.3 µs | Kept. K1 assigns bundles. A checker that lacks one skips it, and holders step in (K3). With fewer than f+1 claims, a member fetches it and checks. |
| Bundles' signatures in one batch | 136/187, 35.4 µs | One batch before each group's sync. |
| Two syncs a block | 136/187, 31.2 µs | Kept. Bundles join the next frame of the log, and force one after a tick. |
| Fewer steps; final shares every 100 ms | 137/187, 32.3 µs; 134/186, 34.2 µs | One step a tick. A final share leaves at once if a client waits for it. |
| Blocks every 12 ms | 113/154, 62.2 µs; with all the others 109/144, 35.9 µs | Last, and with `Pace`. On 31 machines it gained 14 to 19 ms, and **lost** with ten frozen: 208/524 against 167/400. |
| Votes before their sync | 1 ms, and 5 of 608 seeds failed | Not kept. |
| Checking clients' signatures on arrival | At most 12 ms for 0.4 cores at a million | Optional. An acknowledgement never waits for it. |

A vote must not queue behind a large frame of bundles, or the disk is back on its path. Bound each frame, and put a waiting block first. If that is not enough, give bundles files of their own.

### Version 3 of the batch

`signatures` now hashes the signatures of the slots, which a member with only manifests lacks. In version 3 it commits to the hash of each bundle's signatures, and to which of them got slots.

    body  = 3: u8 ‖ checkpoint ‖ voids ‖ list<Part> ‖ transactions
    Part  = count: u32 ‖ kept: [(count + 7) / 8] ‖ the 64-byte signatures of those that are not kept
    signatures = H("larkspur/signatures/v3", running ‖ for each part: count ‖ kept ‖ its bundle's hash of signatures)

- `running` covers the forced slots, as today. There is a part for each bundle that has a slot, in the block's order. Bit k of `kept`, from the first byte's highest, is for the bundle's k-th transaction.
- A decoder requires 1 to 1,024 in `count`, a bit set in each part, no bit beyond `count`, and `header.count - header.forced` bits in all. It takes the kept signatures from the slots in order, and recomputes each part's hash.
- `kept` is in the hash, so nobody can swap a slot's signature for a dropped one. `signatures` still proves each slot's exact signature. A dropped one is shorter than its transaction, so the size limit holds.
- **An old body begins with a zero**, the top byte of its checkpoint's length. So one decoder reads both, and the tags keep a header from matching two bodies. Old batches are never rewritten.
- **The header stays at version 2, with no field moved.** Only verifiers of whole batches open `signatures`. Pre-confirmations, proofs and evidence do not. The contract requires version 2 and cannot be changed once deployed.
- The archive's frame does not change. [Its specification](../docs/spec/archive.md#the-frame) says that the header's version decides what a body means, and must say the body's first byte. A round's `forced_signatures` keeps today's function.
- Readers of the log from the released version cannot decode such a batch, so they must be upgraded before members are. Putting all signatures in the manifest would avoid that, at 104 bytes a transaction in place of 40.

### What bounds a member's lag

No rule can make the committee wait for its f slowest members, as Byzantine ones could claim to be those. So the design makes lag harmless where it can, and short elsewhere.

| a member lacks | which holds up | the bound |
|---|---|---|
| Blocks | its vote | They are only names. It follows and commits them without deriving, so E2's limit of 48 uncertified heights applies only to blocks that need its own copies. |
| Manifests, or time to derive | its share, and so certificates if a quorum needs it | Members stop acknowledging when uncertified load passes L4's allowance, so a quorum is within a window. Another that derives k times as fast as the log grows makes up a pause of P in P/(k−1). |
| New payloads | its acknowledgements | It starts at each lane's newest bundle, and senders drop their backlog for it (R11). With f down, the slowest link must carry every new payload. |
| Old payloads | posting, feeds and being whole | They are holes, filled like repairs (W11), oldest unsettled first. |

A member fetches blocks, then manifests, and payloads last. Twenty seconds at 250,000 a second are 200 MB of manifests, and 1.9 GB of payloads. Deriving took 0.5 to 1.0 µs a transaction on one thread [M], so 2.5 to 5 s: it needs a pipeline of three stages.
Size machines for k of at least 2, and let the window see the queue for derivation. In the prototype it did not, and a slight overload took p50 to 0.7 to 0.9 s [M]. Serving (F4) allows 64 MiB a second and half the log, which is too little for the holes.

### What f Byzantine members can make each rule do

| rule | they can | but |
|---|---|---|
| M1, M2, M8 | make members write, and keep, bundles that are never ordered | only a lane's allowance at a time, and one bundle for each cursor. **New:** that must also hold across incarnations and restarts, so a start counts what it finds. |
| M2 | send to only f+1 honest members | the others then fetch a tenth of the bytes, outside the deadline. Filling the holes costs holders up to one more copy of that lane. |
| M3 | withhold acknowledgements, report to some, or send old stamps | f reports start no relay, and honest members are a quorum. With one of them slow, bundles go at its pace or by optimism. |
| M4 | move log time by 7 s, or let their own bundles expire | expiry is a function of the stamp and the parent, so a leader and its voters agree. An expired bundle is not due. |
| M5 | as leaders, propose what only some can vote for | that fails their own view, as today. |
| M6 | make all their allowances due at once | only names move in the deadline. A block takes 8 MiB, and T4 must allow for the blocks that this needs. |
| M7 | withhold claims, or lie | f+1 honest holders step in after `check_grace_ms`. Lies never reach f+1. |
| M9 | start often, or refuse to serve | starts void nothing, and an honest holder exists. As leaders they can delay log time by 5 s. |
| Optimism | send a bundle to the leader alone | once a minute for each lane, and 50 ms of its link for all together. |
| The tick | send many, or long ones | F1 charges for each name, and L4 bounds what is kept. |

## The order of landing

Four engineers own the formats (A), the store (B), the protocol (C), and the member's process (D). Each step works alone, and changes the specification with the code. The steps of one stage are independent.
Each change to messages raises `PROTOCOL_VERSION`. Paths are under `crates/*/src`.

| step | what | files |
|---|---|---|
| A1 | Every reader takes batches of version 3, with vectors. Nothing writes them. | `proof`: `batch.rs`, `fixtures.rs`; `sdk/python` `_chain.py`; `sdk/typescript` `proof/batch.ts`; `testing/audit` `format/log.rs`; `formats.md`, `archive.md` |
| B1 | A record for a bundle, mirrored, replayed and kept by M8. The store's version rises, and the old ones still open. | `store`: `record.rs`, `writer.rs`, `replay.rs`, `tail.rs`, `manifest.rs`, `maintenance.rs` |
| C1 | The tick, with today's meanings, and running totals. | `protocol`: `message.rs`, `outbox.rs`, `mempool/availability.rs`, `peers/buckets.rs`; `testing/byzantine` |
| D1 | Deriving, indexing and checks leave the replica's task, and the window sees their queues. | `member`: `driver.rs`, `engine.rs`; `protocol`: `event.rs`, `mempool/queueing.rs`; `safety`: `ahead.rs` |
| A2 | The manifest and the new name (M1). Derive from manifests, by bundle (S2), and write version 3. Needs A1, and lands with B2. | `chain`: `bundle.rs`, new `manifest.rs`, `contents.rs`, `derive.rs`; `safety`: `batch_check.rs` |
| B2 | A batch's data is its bundles' records, with its parts. A body no longer repeats them. | `store`: `record.rs`, `reader.rs`, `reads.rs`; `chain`: `durable.rs` |
| C2 | Sync, then acknowledge (M2). Stamps, and reports that leave at once and are relayed (M3, M4, M6). Voters still hold everything. Needs B1. | `protocol`: `mempool/{mod,pool,availability}.rs`, `disk.rs`; `safety`: `write_buffer.rs` |
| D2 | Claims by bundle, good and bad (M7). | `safety`: `verdicts.rs`; `protocol`: `checker.rs` |
| A3 | The simulator's oracle counts copies at each QC, and plants the model's switches as bugs. The primed stockpile. | `testing/sim`: `oracle/`, `attacks/availability.rs`, `world/faults.rs` |
| B3 | A batch may have manifests and holes. Its ids are indexed, and repair fills it. | `store`: `catalog.rs`, `repair.rs`, `restore.rs`, `scrub.rs`; `member`: `repair.rs` |
| C3 | Fetch and serve manifests, and catch up from them. | `protocol`: `sync/{fetcher,requests,catch_up}.rs`; `member`: `serving.rs` |
| D3 | Whole before ready (M9). Posters and feeds wait for a hole, and ask for it first. | `safety`: `own_start.rs`; `member`: `status.rs`; `ledger`: `poster/`; `logserver`: `feed.rs` |
| C4 | **Vote on reports (M5), only after all of the above.** Reports are counted in `safety`, as it now rests on them. Rewrite the proof of liveness. | `safety`: `tree.rs`, `safety.rs`, new `reports.rs`; `protocol`: `voter.rs`; `liveness.md` |
| A4 | Hold this model to that code, as the voting model is held to the signer. | `testing/model` |
| B4, D4 | Blocks of 8 MiB, optimism by lane, wider serving, and then frequent blocks. Time each alone, with ten frozen too. | `chain`: `rules.rs`; `protocol`: `proposer.rs`, `tuning.rs`, `mempool/window.rs` |

Three things are open. A copy that is found damaged must not be acknowledged again, and its member is not whole until it is repaired. [The contract](../docs/spec/contract.md) holds no data, so there M9 must reach back to what
an archive has, and not only to what is settled. And nothing here has been timed: the added sync before an acknowledgement may cost latency wherever optimism does not cover it.
