# The journal

Each entry records one decision: the problem, the options with their measurements, what we chose, and what we guessed wrong.
An entry describes the code as it was when the entry was written, so its paths, rule numbers and figures may be out of date.
[The documents](../docs/README.md) say what is true now. Entries up to 078 belong to version 0.1, and use [older words](#the-old-words).

## Start here

These decisions still shape the design. The sections after this one list every decision, and [bugs have an index of their own](BUGS.md).

**Ordering**

- [002](002-propose-a-bundle-at-once.md) Every member sends its own bundles, and a leader proposes one at once, with no proof of availability.
- [001](001-a-leader-that-does-not-wait.md) A leader proposes a chain of blocks without waiting for their QCs.
- [121](121-long-terms-and-complaints.md) Terms last 10 s, and end early by complaints that bind nobody.
- [158](158-acknowledge-bundles-and-keep-one-deadline.md) Liveness rests on acknowledged bundles and one deadline, so a leader is blamed only for what it controls.
- [004](004-check-signatures-while-the-block-commits.md) Only some members verify each client's signature, while the block commits.
- [172](172-sign-early-with-the-order-vote.md) Members sign with their order vote, which gives clients a certificate one round sooner.
- [610](610-a-transaction-names-the-one-that-it-follows.md) The order of two transactions is kept only if the sender signs it.

**Capacity**

- [2763](2763-two-lanes-against-the-window-on-31-machines.md) Two lanes were built to replace the window, and lost to it on 31 machines.
- [2421](2421-a-slow-leader-hands-over.md) A slow leader hands over, and [a deputy](2621-a-deputy-leads-a-dead-leaders-view.md) leads in a dead one's place.
- [2680](2680-catch-up-from-ids-and-stand-aside.md) A member that is behind catches up from ids, and not from payloads.
- [2800](2800-choosing-and-moving-holders.md) With fewer copies, a payload goes only to its holders, and members [vote on their claims](2840-vote-on-claims.md).
- [3140](3140-release-0-3-0-on-31-machines.md) Where the time goes in release 0.3.0, and what stands in the way of more speed.

**Payments and keys**

- [2500](2500-a-wallet-with-no-files.md) A wallet has no files: every attempt is a function of an order, so copies of a server pay once.
- [2521](2521-an-index-of-senders-by-segments.md) A follower indexes senders, so that a merchant can reconcile a day.
- [2700](2700-the-ledgers-signatures-carry-their-succession.md) The ledger's key can be replaced, and [certificates can use ML-DSA](2900-certificates-of-ml-dsa.md).

**Proofs and the base ledger**

- [174](174-one-header-for-early-certificates-epochs-and-ethereum.md) One header serves early certificates, epochs and Ethereum, and keeps a pre-confirmation under 1 KiB.
- [080](080-prove-a-transaction-dead.md) Only the ledger's signature says that a transaction is dead.
- [260](260-a-full-inbox-closes-early.md) A full inbox closes an early round, and forcing is bounded for each address.
- [660](660-follow-the-committee-by-closing-proofs.md) Verifiers pin one committee, and follow its successors by closing proofs.
- [640](640-the-seam-to-the-base-ledger.md) Members and followers see the base ledger only through three traits.

**Disks and recovery**

- [007](007-one-log-and-any-batch-is-a-checkpoint.md) There is one log, and any certified batch is a checkpoint.
- [085](085-give-the-safety-state-its-own-files.md) The safety state has files of its own, so a truncated log cannot roll it back.
- [313](313-abstain-after-a-start.md) A member abstains after each start, which makes old disks in turn safe.
- [600](600-the-mirror-holds-the-logs-own-frames.md) A mirror holds the log's own frames, so either disk alone is enough.
- [2720](2720-only-a-command-marks-an-archive.md) Only a command marks an archive, and only a proof deletes a file.
- [2920](2920-restart-by-hand.md) After a quorum of lost disks, operators restart the committee by hand.

**Load, structure and testing**

- [159](159-steer-the-window-by-the-queue.md) One window bounds the load of all lanes, and is steered by the queue at a quorum.
- [090](090-one-fairness-policy.md) One policy shares every resource among addresses.
- [120](120-split-the-core-by-who-owns-which-state.md) The keys and the safety rules are in a crate that cannot read a setting or a clock.
- [095](095-bound-every-stall.md) The simulator runs the real replica, and holds every run to a liveness bound.

## Consensus and leaders

- [001](001-a-leader-that-does-not-wait.md) A leader proposes a chain of blocks without waiting for their QCs. Its term was then one second.
- [002](002-propose-a-bundle-at-once.md) A leader proposes a bundle as soon as it has it, with no proof of availability.
- [003](003-views-are-skipped-not-reassigned.md) Failed leaders were excluded by skipping their views. Replaced by 121.
- [004](004-check-signatures-while-the-block-commits.md) Only some members verify each client's signature, and they do so while the block commits.
- [065](065-hand-over-without-a-gap.md) The next leader proposes early, so that a change of leader leaves no gap.
- [066](066-go-by-a-quorums-clocks.md) A member with a wrong clock uses the time that a quorum reports.
- [067](067-draw-the-leaders-by-lot.md) The order of leaders is shuffled in each rotation.
- [073](073-read-a-peer-only-as-far-as-it-has-earned.md) Each peer has a budget of bytes, which stops floods between members.
- [161](161-one-token-bucket-for-each-peer.md) One token bucket for each peer replaces that budget and three other meters.
- [077](077-keep-no-blocks-far-past-the-log.md) A member that is far behind drops proposals, to bound its memory.
- [121](121-long-terms-and-complaints.md) Terms of 10 s, and complaints that bind nobody. Its rules for slow leaders were replaced by 158.
- [158](158-acknowledge-bundles-and-keep-one-deadline.md) Liveness rests on acknowledged bundles and one deadline. Two designs, and what broke in each proof.
- [159](159-steer-the-window-by-the-queue.md) The window is steered by the queue at a quorum, with no fitted rate or delay.
- [164](164-keep-every-fault-test-as-strict.md) A review of every fault test that the new liveness design changed, and the limits on peers that it brought back.
- [183](183-measure-faults-overload-and-attacks.md) Faults, overload, high loads and sixteen attacks on 31 machines, and what early certificates gain there.
- [170](170-a-window-for-each-source-and-paced-lanes.md) Fetching has a window for each source, lanes share by what was certified and are paced, and why 250,000 a second is slow.
- [162](162-skip-down-leaders-at-the-handover.md) A handover skips the next leaders if they are down, and why Byzantine members gain nothing by it.
- [163](163-attack-the-built-liveness-rules.md) New attackers on the built rules: a QC that came late split a view, and a leader could be made to serve without limit.
- [172](172-sign-early-with-the-order-vote.md) The rules for early certificates: a handover needs no wait, and only a commit abandons a share. The designs that fail.
- [173](173-model-blame-with-one-honest-member.md) The model checks early certificates with one Byzantine member, and evidence with three.
- [174](174-one-header-for-early-certificates-epochs-and-ethereum.md) The second version of the header, and why neither epochs nor Ethereum should need a third.
- [175](175-keep-early-certificates-out-of-the-log-by-type.md) Early certificates have a type that the log cannot take. Upgrading is a look-up, and the tools fetch the opening.
- [176](176-derive-without-changing-the-log.md) Deriving a batch changes nothing, and the commit claims its ids, a shard at a time.
- [177](177-sign-early-in-the-replica.md) How a member derives ahead and signs early. What that gains in the simulator, what it costs, and why verdicts limit it.
- [610](610-a-transaction-names-the-one-that-it-follows.md) A transaction may name its predecessor, because an order that is not signed cannot be kept.
- [700](700-vote-without-the-payload.md) Not built, and its model is removed: voting and signing without payloads. The model showed that acknowledgements need a lease, that reports must be relayed, and that lanes need no chains.
- [800](800-derive-from-manifests.md) A bundle is named by its manifest, and deriving is a third faster. The bundle's version decides the batch's, so the release's blocks keep their headers.
- [820](820-a-replica-enters-an-epoch-from-any-disk.md) An epoch ends with an empty batch, and a replica enters the next from any disk. The variants that fork or stall.
- [2421](2421-a-slow-leader-hands-over.md) A slow leader hands over, by its own measure or when f+1 members ask. One late member no longer stretches any interval.
- [2621](2621-a-deputy-leads-a-dead-leaders-view.md) A deputy leads the view of a leader that is gone, so ten frozen leaders in a row cost one change of view.
- [2622](2622-a-budget-for-each-lane-and-full-pipelines.md) Each lane has its own budget for scarce bundles, and a full pipeline no longer hides a slow leader.
- [2422](2422-each-lane-has-its-own-advance.md) Each lane has its own limit on optimistic proposals, so attackers cannot use up the others'. One heavy lane pays 14 ms.
- [2441](2441-fetch-a-stockpile-first-and-owe-it-in-turns.md) Against stockpiles, members fetch before ordering, and a leader owes one turn of a lane at a time. Fetching alone was not enough, and the rest weakens the bound for busy lanes.
- [2400](2400-version-11-and-the-upgrade.md) Protocol 11 reserves a bulk lane for each member, keeps every old header, and is reached by a change of committee.
- [3000](3000-stockpiles-wait-until-they-are-fetched.md) Stockpiles wait until they are fetched.

## Storage and recovery

- [007](007-one-log-and-any-batch-is-a-checkpoint.md) A member with an empty disk can start from any certified batch.
- [010](010-write-the-log-past-the-page-cache.md) The log is written with direct I/O.
- [011](011-tell-a-torn-write-from-damage.md) How the store told a torn write from damage, when the safety state was kept in the log. Replaced by 085.
- [012](012-keep-expired-ids-in-sorted-runs.md) The index for the duplicate check keeps expired ids on disk, in sorted runs.
- [013](013-start-from-a-checkpoint.md) Each log file begins with a checkpoint, so a restart replays little.
- [070](070-go-back-only-as-far-as-ids-live.md) A member with an empty disk fetches only as far back as the oldest unexpired transaction.
- [085](085-give-the-safety-state-its-own-files.md) The safety state has two files of its own, so a truncated log cannot roll it back.
- [086](086-repair-damage-instead-of-discarding-the-store.md) A damaged record is repaired from a peer or the ledger, and the rest of the store is kept.
- [087](087-a-second-sync-for-order-votes.md) Order votes and timeouts have their own sync, so a large write does not delay them.
- [140](140-label-every-file-and-distrust-read-errors.md) Every file names its store, a failed read is not damage, and a start destroys nothing.
- [141](141-do-not-let-a-stale-safety-file-vouch.md) A stale safety file cannot vouch for an older state, and a state of any size survives a power loss.
- [142](142-prune-only-by-what-is-settled.md) The pruning floor is the settled height, so every batch can be either fetched or derived.
- [143](143-a-lost-batch-blocks-only-its-own-ids.md) A lost batch blocks only the ids that it could hold; and a second attack on storage.
- [167](167-keep-the-last-expiry-with-the-header.md) The ledger keeps each batch's last expiry twice, and its store may have gaps, so it goes on without any pruned batch.
- [168](168-sign-only-from-the-directory-that-set-up-made.md) The ledger signs only from the directory that set-up made, and stops when it is shown that this is an old copy.
- [169](169-attack-the-storage-again.md) An independent attack on the storage under load: a stale manifest let the ledger prove a payment dead, and three more fixes.
- [171](171-attack-fetching-and-the-window.md) An outside attack on fetching and the window: a peer that has answered may be asked again, and a leader always opens its view with a block.
- [181](181-attack-the-windows-of-open-requests.md) An outside attack on the windows of open requests found a halt and three stalls. Replayed early shares did no harm.
- [182](182-attack-the-last-fixes-to-fetching-and-handovers.md) An outside attack on the last fixes found a stall of 4.7 s in fetching, and a way to cost an idle leader its view.
- [096](096-charge-a-source-for-its-time.md) A member that catches up asks the peers that have kept it waiting least.
- [600](600-the-mirror-holds-the-logs-own-frames.md) A member's mirror holds the log's own frames, and an old one is imported. It replaces the formats and thresholds of 321 to 592.
- [601](601-notice-a-missing-copy.md) A running node polls the name and length of its files, and restores a copy that is missing.
- [1150](1150-two-slow-recoveries.md) The ledger refills a directory in groups of batches. A wiped member's long return is by design.
- [680](680-an-outside-test-of-the-mirror.md) An outside test of the mirror. An older copy that was put back under a running node went unnoticed.
- [620](620-one-bound-for-the-history-that-a-member-needs.md) One bound, by log time, says where an empty log starts and pruning stops. Damage to older batches holds nobody up.
- [710](710-a-review-of-the-history-bound-and-the-changed-tests.md) A review: that bound held, but runs with a short retention had stopped pruning. A member that started midway can still be named.
- [730](730-runs-that-prune-again.md) With a short greatest lifetime, `damage` and `dense` prune again and hold. The runs of the ledger's clock never draw `clock_ahead`.
- [2480](2480-derive-from-manifests-alone.md) A header is derived from manifests alone, and the payloads join it when it is indexed.
- [2482](2482-keep-batches-with-bare-parts.md) The store keeps batches with bare parts, which take a ninth of the bytes. It lists what catching up from them still needs.
- [2680](2680-catch-up-from-ids-and-stand-aside.md) A member that cannot carry a high load follows the log by ids, and returns when it is needed. The gap when others die fell from 8 s to 0.6 s.
- [2520](2520-a-look-up-reads-only-its-entry.md) Every node keeps the trees of all its batches, so a look-up reads 4 KiB. At twice its capacity, refusals cost too much to meet the target.
- [2880](2880-fewer-copies-on-the-disk.md) With fewer copies, a block on disk may have manifests, and a start marks the batches that it owes. A change of committee could lose claimed payloads.
- [2881](2881-vote-from-ids-when-there-is-no-slack.md) A restarted member catches up from ids, and owes the payloads, if one more fault would stop the others.
- [2720](2720-only-a-command-marks-an-archive.md) Only a command marks an archive. A log file goes only with a proof from just before, and those checks are paced.
- [2721](2721-the-ledger-copies-its-history-while-it-serves.md) A ledger that has lost a disk forces at once, and copies its batches meanwhile.
- [2722](2722-look-ups-get-their-threads-past-a-busy-network.md) Under overload, the disk's threads idled behind the network's. Answers rose from half of the capacity to about four fifths.
- [2920](2920-restart-by-hand.md) After a disaster, a quorum of operators close the epoch by hand. Lacking a batch is no proof of having lost it.
- [2523](2523-an-old-store-flushes-less-often.md) A store rests between rewrites of a long manifest. Two other costs of age remain.

## Admission, overload and fairness

- [014](014-check-signatures-in-paced-batches.md) The entry member verifies clients' signatures in batches.
- [015](015-share-every-bound-among-clients.md) Every limit is shared among clients, and a burst is treated differently from a flood.
- [071](071-keep-a-backlog-where-it-came-in.md) A backlog waits at the member that received it, under a congestion window.
- [078](078-let-intake-rise-gradually.md) A limit on how fast a member's intake may rise.
- [090](090-one-fairness-policy.md) One policy shares every resource among addresses, and the ledger reserves capacity for members.
- [153](153-charge-time-and-memory-to-their-source.md) Every public port charges time and memory to the address that causes them, and every endpoint has an attack.
- [154](154-three-ways-past-fair-admission.md) Admission: a shared rate, a newcomer's start and an idle flow's savings each let one client delay another.
- [155](155-attack-the-transport.md) A second attack on the ports went beneath the endpoints: HTTP/2's own memory, accepting, and peers' handshakes. Its estimate of memory was replaced by 165.
- [165](165-leave-the-http2-library-nothing-to-keep.md) HTTP/2 input is rewritten and copied out, so that the library keeps nothing that a client chose.
- [166](166-attack-the-rewritten-transport.md) A third attack on the ports used the allocator's pages and the logs. Buffers now have few sizes, and 2 GiB is still not a bound.
- [091](091-allocate-by-bytes-received.md) Servers allocate memory for the bytes received, never for a length that a client claims.
- [092](092-ten-thousand-connections.md) A server at its limit refuses the newcomer, and one member serves ten thousand connections.
- [115](115-admission-as-one-pure-component.md) Admission is one pure component, which refuses only a backlog that keeps growing.
- [116](116-client-tokens.md) Clients are named by short-lived tokens, which give a weight and a rate.
- [117](117-one-window-for-all-lanes.md) One window bounds the uncertified load of all lanes, and replaces the ramp.
- [118](118-hedge-by-what-f-plus-one-members-do.md) The SDK judges a backlog by what more than f members do.
- [2401](2401-what-closed-the-window.md) Cold connections and slow members closed the window. It now holds for a passing queue, and tests one that stays.
- [2600](2600-two-lanes-in-place-of-the-window.md) A light and a bulk lane for each member were built in place of the window, and not kept.
- [2620](2620-ordering-bulk-while-it-is-checked.md) Receipts let a leader order bulk bundles while they were checked. They went with the two lanes.
- [2740](2740-attacks-on-the-two-lanes.md) The verdict by acknowledgements withstood an independent attack, and six rules around it did not.
- [2741](2741-attacks-on-handovers-budgets-and-standing-aside.md) Byzantine members could outlast the handover of a slow leader, use up a busy lane's budget, and make healthy members stand aside.
- [2601](2601-refuse-by-the-time-waited.md) Admission sheds only queues that are a second old, so bursts and sudden peaks stay whole. Deleting shedding broke recovery.
- [2402](2402-larger-turns-in-admission.md) Admission takes turns of 1,024, and several at once from a long queue.
- [2822](2822-shed-at-once-without-cpu-to-spare.md) A backlog is shed at once if members have no CPU to spare, and after a second otherwise.

## Proofs, answers and evidence

- [016](016-refuse-only-what-is-known.md) A member says `expired` or `not_found` only when it knows that to be true.
- [033](033-prove-a-fork-with-a-second-certificate.md) Evidence of a fork is two conflicting certificates.
- [080](080-prove-a-transaction-dead.md) Only the ledger's absence proof shows that a transaction is dead and may be replaced.
- [081](081-expose-every-false-preconfirmation.md) Verifiers bound log time, so every false pre-confirmation ends in evidence.
- [082](082-name-the-settled-header-in-the-round.md) A round names the header that it settles, so a feed notices if it is on the losing side of a fork.
- [083](083-put-names-in-the-fingerprint.md) The committee's fingerprint covers members' names.
- [084](084-say-that-a-position-exists.md) A member answers `already_sequenced` when it knows of a position that it can no longer prove.
- [135](135-two-false-proofs-of-absence.md) The ledger notices rounds that it has lost, and the SDKs ask only a transaction's own network for its fate.
- [147](147-save-before-sending.md) The CLI and the examples sync a transaction to disk before they send it.
- [148](148-only-a-transaction-can-be-dead.md) An absence proof needs the signed transaction, since a mistyped id is absent too.
- [149](149-a-committee-only-flag.md) A committee-only transaction cannot be forced, so its expiry is a deadline.
- [104](104-one-validator-of-the-header-chain.md) Members, followers and the ledger share one validator of the header chain.
- [107](107-forbid-the-replacement-character.md) The committee file may not contain U+FFFD, so that all three verifiers agree on it.
- [622](622-a-status-says-only-what-its-evidence-shows.md) `expired`, `pruned`, health and a played fault each say only what the server's own evidence shows.
- [660](660-follow-the-committee-by-closing-proofs.md) Verifiers and clients follow a change of committee by closing proofs, and whom they ask for them.
- [661](661-the-ledger-and-followers-take-several-epochs.md) The ledger and followers keep closing proofs in a file of their own.
- [821](821-signers-answer-for-256-headers.md) Signers answer for only 256 earlier headers, so evidence cannot name a member for a history that it never saw.
- [1000](1000-signers-answer-only-for-what-they-must-keep.md) Members and verifiers share one look-back, which is none under a short lifetime.
- [1001](1001-a-review-of-epochs-and-restarts.md) A review of epochs and restarts: the rules held, but an operator's mistake could stop the network for good.
- [1151](1151-members-refuse-a-plan-without-a-sound-quorum.md) Members refuse a plan that too many joiners accepted without their disks. Admission follows the committee's size.
- [1002](1002-the-search-for-a-start-leaves-safety.md) The replica and standby share the search for a log's start, and `Safety` only bounds it.

## The base ledger

- [2700](2700-the-ledgers-signatures-carry-their-succession.md) The ledger replaces its key alone, also by ML-DSA, and a change of committee then retires the old one.
- [2900](2900-certificates-of-ml-dsa.md) Certificates can be lists of ML-DSA signatures, for up to 50 members. An archive keeps one for a chunk, and feeds one for each batch.
- [2901](2901-shares-leave-the-replica-unsigned.md) A remote signer makes a share after its sync, and the ledger waits for its own.
- [650](650-an-archive-that-nobody-trusts.md) Followers write the log to object storage in chunks of 32 heights, and read each back just before they prune it.
- [880](880-ethereum-as-the-base-ledger.md) On Ethereum a round is true by the verifier's own node, or under a QC, and the contract's address fixes its code and first state.
- [860](860-followers-serve-settlement.md) Followers serve the ledger's reads on a second port, and one path for each batch makes settlement proofs in bulk.
- [861](861-members-prune-by-archives-and-by-room.md) Members prune by their archives, and retention yields to a filling disk.
- [862](862-the-ledger-prunes-and-is-restored.md) The stand-in prunes by an archive, is restored from it, and never denies an id that it may have forgotten.
- [651](651-a-contract-that-sees-one-header.md) The contract for Ethereum takes one certified header a post, checks Ed25519 on chain, and has no owner.
- [017](017-posters-look-in-rotation-and-yield.md) Members take turns to post batches to the ledger, with no coordination.
- [018](018-pipeline-posts-into-one-writer.md) The ledger checks posts in parallel, and writes them from one thread.
- [019](019-check-every-position-and-keep-rounds-on-disk.md) The ledger checks every position itself, and keeps its rounds on disk.
- [144](144-keep-the-ledgers-own-records-twice.md) The ledger keeps rounds, forced transactions and headers in two copies, and can fetch any batch again.
- [640](640-the-seam-to-the-base-ledger.md) Members and followers see the base ledger only through three traits.
- [621](621-the-ledger-has-no-default-mirror.md) The ledger has no default mirror, which deletes the record of its last start.
- [3040](3040-a-backlog-of-partial-batches.md) A backlog of partial batches.
- [3042](3042-liars-that-fail-one-after-another.md) Liars that fail one after another.
- [3504](3504-one-release-path-for-all-members.md) The ledger releases rounds and receipts in one way for all members.

## SDKs

- [020](020-judge-a-member-by-the-others.md) A client detects a failed member by comparing it with the others, and not by a fixed timeout.
- [021](021-verify-in-the-sessions-and-budget-the-hedging.md) The Rust SDK verifies answers in one task for each member, and limits how much it resends.
- [040](040-write-a-verifier-from-the-specification.md) The TypeScript verifier was written from the specification alone.
- [041](041-write-the-python-verifier-from-the-specification.md) So was the Python verifier.
- [043](043-share-certificate-checks-in-javascript.md) JavaScript readers check fewer certificates, by sharing one check among many batches.
- [062](062-resend-less-into-a-backlog.md) A client is slower to resend while the whole committee has a backlog.
- [105](105-sign-and-verify-in-worker-threads.md) In Node, the SDK streams over gRPC, and signs and verifies in worker threads.
- [106](106-one-future-for-many-transactions.md) In Python, many transactions share one future.
- [1040](1040-a-feed-tries-a-rival-beside-its-source.md) A feed leaves a source only when a rival, read beside it, is faster.
- [1041](1041-a-payment-has-a-key.md) A wallet knows a payment by its key, and writes each attempt once, with no lock.
- [1042](1042-a-feed-of-chosen-senders.md) A feed of chosen senders has an excerpt of every batch, with one proof for all its entries.
- [1043](1043-time-each-call-through-each-interface.md) HTTP takes many transactions in a call, and Node checks a committee's keys together.
- [1160](1160-a-trial-from-the-documents-alone.md) A newcomer pays from the guides alone, through frozen members and crashes, and the pages are checked against the code.
- [611](611-a-stream-goes-back-and-never-skips.md) A stream sends all that is unconfirmed again, and breaks rather than skip a transaction.
- [612](612-pending-was-said-of-new-transactions.md) The SDKs said `pending` of transactions that no member had taken.
- [2500](2500-a-wallet-with-no-files.md) Every attempt is a pure function of an order, so a wallet stores nothing, and no copy of one can pay twice.
- [2501](2501-exporting-an-old-wallet.md) A command reads old wallets, and calls no key unpaid in a directory that may be a copy.
- [2503](2503-the-ledger-gets-a-head-start.md) A new client gives the ledger a second to say that its pinned committee has retired.
- [2502](2502-five-thousand-orders-a-second.md) One process pays over 5,000 orders a second in Python and in TypeScript.
- [3367](3367-a-wallet-does-not-refuse-a-name-that-it-has-seen.md) A wallet does not refuse a name that it has seen.

## Followers, applications and operators

- [042](042-make-keys-apart-and-found-once.md) Each operator makes its own keys, and a member's first disk can be made only once.
- [093](093-check-with-stock-tools.md) Metrics and the OpenAPI documents are checked with stock tools.
- [100](100-one-read-api-and-one-fork-detector.md) Members and followers share one read API, and a watcher is a follower.
- [101](101-a-stopped-reader-kept-its-turn.md) A reader that had stopped could block other feeds: the cause, and the fix.
- [102](102-the-application-keeps-its-own-cursor.md) An application saves its position in the log together with its state.
- [103](103-payments-on-a-log-structured-tree.md) The payments example uses a log-structured merge tree and a homomorphic state hash.
- [130](130-try-applications-as-a-newcomer.md) What tripped a newcomer who built an application and ran followers from the documents alone.
- [630](630-every-reader-compares-its-own-digests.md) Runners and the settled feed compare their own digests with the ledger's round, and need no member to see a fork.
- [631](631-idle-connections-give-way-at-the-ledger.md) Web pages poll the ledger by default, and their idle connections give way to callers.
- [632](632-success-for-what-did-not-happen.md) `submit` refuses input that cannot be the intended payload, and payments gives amounts as strings.
- [1021](1021-a-receipt-is-checked-json.md) A receipt is JSON whose every readable field is checked against the proofs inside it.
- [1022](1022-limit-strangers-bytes-at-set-up.md) `setup` writes a limit on the bytes of clients without a token, and a missing key still means none.
- [633](633-defaults-that-lose-nothing.md) A follower keeps everything, a retention of 0 is refused, and a new network's segment has 2^31 positions.
- [685](685-what-an-independent-test-of-streams-and-readers-found.md) An independent test of streams and readers: a refusal of the wrong copy, a missed fork, a stuck window, and why `submit` signs exact bytes.
- [641](641-names-and-logs-get-threads-of-their-own.md) Name look-ups and logs share no thread with the protocol.
- [642](642-reloading-and-a-key-that-runs-twice.md) What SIGHUP reloads, and how peers notice a key that runs twice.
- [715](715-an-operator-tried-names-signals-and-twins.md) A test from the guides: name servers are asked in order, and what else held or did not.
- [840](840-one-process-for-every-epoch.md) One process goes through every epoch, with links that belong to one, and stands by when it has no seat.
- [841](841-operators-sign-with-their-own-command.md) An operator's command signs a plan, and never the admin port. Keys can come from any command.
- [2423](2423-naming-slow-members.md) Status, metrics and alerts name a slow member by comparison with the others, and only if more than f say so.
- [2521](2521-an-index-of-senders-by-segments.md) A follower indexes senders by buckets and segments, and its pages share certificates by vouchers.
- [2522](2522-reconcile-asks-the-ledger-about-what-is-missing.md) `reconcile` finds ids by their shape, and asks the ledger about whatever the index lacks.

## Performance

- [2860](2860-what-a-returning-region-costs.md) A returning region cost a change of leader, and members that said too soon that they worked. Pacing its batches would not help.
- [2861](2861-gather-parts-from-their-holders.md) With fewer copies, whoever posts or serves a batch asks all peers which parts they have, and takes each part once.
- [2863](2863-what-a-message-costs.md) With a hundred members the links have no hot spot, and the cost is in packets and wake-ups. Nothing was built.
- [2864](2864-a-cold-start-waited-for-receive-windows.md) A sudden load waited up to 600 ms for the kernel to widen the links' receive windows, so they now begin wide.
- [2862](2862-clients-and-narrow-uplinks.md) The Rust SDK keeps a member with a narrow uplink just below its limit.
- [2396](2396-where-the-time-goes-after-the-first-changes.md) The same after the first changes to leaders, checks, links and the window. The highest rate has not been shown to rise, and CUBIC stays the default.
- [2392](2392-where-the-time-goes-before-the-pipeline.md) Where the time goes on 31 and 100 machines, beside the limit and two peers, before the members' coordination was changed.
- [920](920-what-held-the-memory-under-a-flood-of-copies.md) Under a flood of copies, memory went to certified blocks and to each thread's empty pages.
- [005](005-how-much-to-coalesce.md) A block every 32 ms balances latency against CPU.
- [006](006-keep-bbr-off-our-sockets.md) Sockets ask for CUBIC, because BBR added latency.
- [008](008-what-limits-throughput.md) What limits throughput, and why links have a second thread.
- [009](009-the-baseline.md) The first complete version, tagged `baseline`, and its measurements.
- [060](060-check-no-more-when-cpu-is-short.md) Members make no redundant signature checks when they are short of CPU.
- [061](061-stretch-waits-by-lateness.md) A member that is short of CPU makes fewer, larger blocks.
- [063](063-two-signature-libraries.md) The Ed25519 library is chosen by what the processor supports.
- [064](064-what-one-machine-can-carry.md) The throughput of 31 members on one machine.
- [068](068-the-first-second.md) The first second of a load is slow because of TCP's initial windows.
- [074](074-be-patient-when-disks-are-slow.md) Timeouts grow when disks are slow.
- [075](075-assume-avx2-and-little-else-helps.md) The build assumes AVX2, and the other attempts to save CPU gained little.
- [076](076-time-three-earlier-gains-alone.md) CUBIC, the second link thread and warm memory, each timed alone.
- [112](112-follow-a-sample-through-the-driver.md) Members time each stage of a sample of transactions.
- [125](125-bulk-data-gets-its-own-connection.md) Bulk data has its own TCP connection, so that it never delays a vote. QUIC lost.
- [126](126-fetching-can-collapse-full-links.md) On links that are nearly full, fetching late bundles can halve throughput. Fixed later (160 and 170), which only the simulator has shown.
- [129](129-the-measurements-of-version-0.1.md) All of version 0.1's results: performance, the cost of attacks, and the audit.
- [725](725-one-table-for-one-commit.md) What we took for the cost of the fixes was a queue for one machine's cores. It has the runs that the performance page had before `df182bc1`.
- [180](180-read-the-log-over-several-connections.md) Distant readers were held to one TCP window, and now spread a feed over up to 16 connections.
- [691](691-redial-by-the-length-of-the-outage.md) The pause before dialling again is a hundredth of the outage.
- [690](690-earlier-retries-cure-restarts-and-hurt-slow-links.md) Under load, a request for batches is never retried. Retrying sooner cures restarts, but hurts slow links.
- [760](760-derive-before-the-verdict.md) Deriving and indexing are jobs on other threads, and a block is derived before its signatures are judged.
- [761](761-sign-the-load-from-tables.md) The load generator signs from tables, and a report names the busiest thread. Larger limits showed no gain yet.
- [762](762-a-lane-pauses-while-it-is-not-acknowledged.md) Lanes filled behind a full link, and delayed recovery. A lane now pauses while a quorum does not acknowledge it.
- [960](960-blocks-grow-with-the-log.md) A block holds 32 ms of the log's recent rate, and voters bound what is in flight by their own.
- [961](961-the-slowest-machine-sets-the-rate.md) Why 31 machines stalled at 500,000 a second. The window has a slow start, and slow members shed their checks.
- [980](980-read-the-log-once-while-the-load-runs.md) One more machine checks the settled log while the load runs, in place of every load machine afterwards.
- [981](981-the-ledger-assigns-heights-to-posters.md) At high rates the ledger tells each member which heights to post. That doubled what it takes.
- [982](982-what-a-second-look-at-the-archive-found.md) A follower denies nothing while it is behind the ledger, and three more faults around the archive.
- [1140](1140-attacks-on-the-rules-for-high-loads.md) A review of those rules found that one member could crash the others, or stop settlement. Striping that stores too little is now paused.
- [780](780-quick-refusals-filled-slow-links-with-copies.md) Quick refusals attracted most requests, and copies filled the link. A retry now waits for as long as runs queue.
- [692](692-give-up-a-view-without-voters.md) Giving up a view that lacks voters at once saves a deadline, with no new message. That attempt is not in.
- [1130](1130-three-waits-of-a-member-that-rejoins.md) Why restarted members were still behind after 3 s. An attempt, whose early retry filled slow links with copies.
- [781](781-views-after-a-restart.md) A view without voters is given up at once, and a leader hands over when a restarted member's nonce is in the log.
- [782](782-hold-a-start-until-its-nonce-is-in-the-log.md) Members delay their answer to a start, and not their early shares.
- [783](783-a-quorum-suspects-a-frozen-leader.md) A leader is suspected by its round trips. Acting on f+1 such suspicions let attackers depose it, so it takes a quorum.
- [784](784-a-repeat-costs-one-small-read.md) Trees are stored in pieces that each prove 64 entries, and a slow disk says `already_sequenced`.
- [740](740-make-a-block-cheap-and-then-frequent.md) Reverted: fewer steps, syncs and writes for each block, and then more blocks. That saved a seventh of the CPU, which did not pay for blocks every 12 ms, and each version failed fault tests.
- [940](940-cheaper-blocks-but-no-more-of-them.md) The savings came back once those failures were traced. Frequent blocks did not: with ten down, they overran the slowest machine.
- [941](941-what-a-frozen-leader-costs.md) A frozen member's half-sent bundle held up the next view. Leaders now send heartbeats too.
- [942](942-the-slowest-member-is-not-running.md) The slowest voter is short of CPU in everything that it does, and the SDK now avoids such members.
- [870](870-the-pipeline-on-31-machines.md) What 31 machines showed of cheap blocks and of the pipeline.
- [1180](1180-the-release-on-separate-machines.md) The targets, attacks, a power cut and a full backlog, with a machine for each member.
- [2460](2460-a-thread-for-the-replica-and-one-pool.md) The replica has a thread, and checks a lower priority. On one full machine the result was mixed.
- [2461](2461-frames-in-pieces.md) Frames travel in pieces, each a sign of life, and a member whose payloads are stuck gives up the lead.
- [2462](2462-cubic-until-it-falls-behind.md) BBR costs 25 ms, and CUBIC collapses under loss, so a link can change when it must. That is off by default, as it also moves busy links.
- [2463](2463-a-budget-that-follows-the-uplinks-queue.md) Readers of the old log and posting share a budget that needs no setting.
- [2660](2660-one-reader-of-whole-batches.md) A member fetches a batch that it has only bare or damaged, slowly for clients, and gives such an assignment to post back.
- [2661](2661-what-keeps-up-downstream.md) The ledger's second index is 2% of its work, so it stays. A follower reads a fast log from eight members.
- [2662](2662-verify-sums-of-shares-on-the-pool.md) Pairings leave the replica's thread, which then does a third less.
- [2440](2440-check-signatures-on-arrival.md) Signatures are checked when a bundle arrives, which saves 3 to 20 ms in the simulator, and costs 13% more CPU for checks at a low rate. Fixed rows halved the rate of one busy lane, so its row still turns.
- [2640](2640-the-verdict-by-acknowledgements-built-and-not-kept.md) Built and not kept: f+1 acknowledgements as the verdict on a bulk bundle. It was safe, and its bounds had three faults of progress.
- [2642](2642-fewer-checks-under-a-high-load.md) Under a high load a busy member leaves out its spare checks. One spare in place of two was undone. Every check is shared among threads.
- [2820](2820-limits-that-follow-the-round-trip.md) Blocks and the window grow with the round trip, as the window took the world's jitter for a queue.
- [2823](2823-a-longer-advance-with-manifests.md) With manifests a lane's advance follows its load, which gains about 25 ms with ten down.
- [2960](2960-a-hundred-members-on-separate-machines.md) A hundred members world-wide confirm 100,000 a second, also while two regions fail.
- [2961](2961-memory-with-no-sender-repeated.md) At 250,000 a second from senders that never repeat, a member levels off at 1.8 GiB.
- [2962](2962-fewer-copies-on-31-machines.md) Where the time goes with 12 copies: 550,000 a second through failures on fast machines, and about 360,000 on slower ones.
- [3020](3020-send-near-leaders-the-payloads.md) Send near leaders the payloads.
- [3021](3021-what-is-left-of-the-median.md) What is left of the median.
- [3041](3041-the-ledger-at-the-peak.md) The ledger and its readers at 600,000 a second.
- [3061](3061-reading-on-cores-of-its-own.md) Reading, on cores of its own.
- [3140](3140-release-0-3-0-on-31-machines.md) Release 0.3.0 on 31 machines.
- [3141](3141-the-results-before-0-3-0.md) The page of results before 0.3.0.
- [3101](3101-attacks-on-31-machines-before-0-1-0.md) Sixteen attacks on 31 machines, before 0.1.0.

## Testing

- [022](022-make-faults-outside-the-members.md) The harness injects delays and faults from outside the members.
- [023](023-check-every-history-against-one-log.md) How the checker compares the histories of a long run with the settled log.
- [030](030-the-simulator.md) The deterministic simulator, and the bugs that it found.
- [031](031-model-check-the-rules.md) Model checking of the voting, recovery and settlement rules.
- [032](032-fuzz-behind-the-checks.md) Fuzzing that gets past checksums and signatures.
- [034](034-break-real-processes.md) What faults in real processes found.
- [035](035-abuse-a-real-committee.md) What abusive clients did to a real committee.
- [036](036-attack-real-members.md) What Byzantine members did to a real committee.
- [044](044-try-it-as-a-newcomer.md) What a newcomer found by following the documents.
- [050](050-audit-from-the-documents-alone.md) The audit, a second checker written from the documents alone, and what it found.
- [051](051-read-the-code-to-break-it.md) What a hostile reading of the code found.
- [072](072-fuzz-what-comes-round-the-message.md) Fuzzing of every remaining reader of sockets and files.
- [095](095-bound-every-stall.md) The simulator holds every run to a liveness bound, and why three attacks were missed.
- [097](097-search-for-attacks.md) An attacker searches for the longest stall.
- [110](110-one-fault-runner.md) One fault runner, and one schedule format, for one machine and for many.
- [111](111-a-pipeline-for-each-client.md) The load generator gives each client its own pipeline.
- [122](122-hold-the-model-to-the-real-signer.md) The model checker's traces are checked against the real signer.
- [128](128-hold-changed-fault-tests-to-the-old-ones.md) Each changed fault test was compared with the one that it replaced, and eight that had become weaker were restored.
- [131](131-read-it-as-an-outsider.md) An outsider's reading found no fork, and two attacks that exceed the pacemaker's bounds.
- [132](132-audit-the-new-pacemaker-and-store.md) Two black-box audits of 10 members under load found no violation, and what they leave unchecked.
- [133](133-time-it-against-version-0.1.md) Against version 0.1, latency is unchanged, CPU is 14% higher, and a machine short of CPU is slower.
- [150](150-leave-a-source-that-others-are-ahead-of.md) A reader leaves a source that a verified certificate shows to be behind, and says how stale it is.
- [151](151-heartbeats-and-two-rules-for-hedging.md) Heartbeats show a frozen or cut-off member, and two rules replace the SDK's watchdog.
- [156](156-fuzz-safety-with-a-hostile-caller.md) A hostile caller and a Byzantine quorum found six faults in `Safety`, and the rule that removes each.
- [160](160-hold-the-simulator-to-the-proof.md) The simulator limits bandwidth, attacks acknowledgements and fetching, and holds each run to the proven bound.
- [670](670-give-each-timed-check-its-own-cores.md) Each timed check has cores of its own, and the computing moves to the rest.
- [921](921-lend-idle-cores-to-the-simulator.md) The simulator runs at idle priority on the cores of timed checks that mostly wait.
- [705](705-an-outside-check-of-the-upgrade-and-two-old-runs.md) An outside check of the upgrade and the history bound, and two old failed runs played again on cores of their own.
- [900](900-an-outside-check-of-epochs.md) An outside check of 14 changes of committee and of the upgrade. Nothing was lost, a leaver's status mixes two epochs, and six tests had been eased.
- [1060](1060-earlier-checks-of-the-promises.md) The results of earlier checks of the promises, moved from their page.
- [1061](1061-an-outside-check-of-archives-and-ethereum.md) An outside check of archives, restores and Ethereum. Nothing was lost, and two answers were wrong.
- [1170](1170-the-check-of-0-2-0.md) The outside check of 0.2.0, with wallets and streams. A restored ledger halted, and nothing was seen to be lost.
- [720](720-a-review-of-the-contract-epochs-and-archive.md) A review of the contract, epochs and the archive: `archive verify` now takes closing proofs, and a false ledger can delay a client.
- [1020](1020-what-could-stop-settlement-on-ethereum.md) A second review of Ethereum: the contract held, but one faulty member, any fork, or retired keys could stop settlement.
- [1100](1100-races-in-the-tests-on-ethereum.md) Races in the tests on Ethereum. A member found a lie too soon for its test, and anvil shows two states for one block.
- [1110](1110-margins-of-the-tests-with-real-processes.md) Margins of the tests with real processes. An idle committee on a busy machine passed its limit on messages.
- [693](693-script-the-vote-before-its-sync.md) A scripted power loss at a handover finds a vote that leaves before its sync. Campaigns seldom did.
- [2542](2542-print-where-the-time-goes.md) Every run prints each stage and each use of a machine across the members, and names those that lagged.
- [2543](2543-slow-a-member-on-purpose.md) A fault file can take a share of a member's CPU, or cap its link. A slow member excuses no window.
- [2544](2544-real-packets-in-bench.md) `bench --loss` carries single packets in one network namespace, so that TCP itself is tested.
- [2541](2541-two-members-to-a-core.md) Two idle members share a core in the tests, and the schedule follows measured times.
- [2420](2420-the-simulator-gets-machines-that-stall.md) The simulator gets stalls, jitter, a sick member and costs for messages, and reproduces the collapse that real machines showed.
- [2442](2442-model-the-verdict-by-acknowledgements.md) Acknowledgements as the verdict on signatures, which members do not use. A model shows six rules that it needs.
- [2821](2821-count-the-copies.md) The simulator counts the copies of every payload. It found two losses at a change of committee, and a member that was ready too soon.
- [2940](2940-the-new-features-together.md) Orders, new keys, fewer copies and restarts, tried together from outside. It found one wrong answer, and that backlogs of partial batches drain slowly.
- [3001](3001-weakened-tests-and-suspected-issues.md) Weakened tests, suspected issues, and a reading of stepping in and of owed batches.
- [3100](3100-the-check-of-0-3-0.md) The check of 0.3.0's promises, on 31 machines and on one.
- [3080](3080-a-hunt-for-checks-that-fail-by-chance.md) A hunt for checks that fail by chance.
- [3450](3450-tests-as-strict-as-they-were.md) Tests that had become easier are as strict as they were.

## The repository

- [922](922-the-servers-parsers-and-small-files.md) h2's limits cannot replace the server's parsers, and small files share one module.
- [113](113-checks-in-a-justfile-under-nextest.md) The checks are in a justfile, and Rust tests run under nextest.
- [120](120-split-the-core-by-who-owns-which-state.md) The protocol is split into `chain`, `safety` and `protocol`, by who owns which state.
- [1070](1070-packages-from-one-repository.md) The SDKs install from packages and git URLs, for which npm needs a manifest at the root.
- [1071](1071-three-pages-for-the-protocol.md) The protocol's rules are divided by what a mistake costs: safety, recovery and timing.
- [2760](2760-bbr-only-where-packets-are-lost.md) A link moves to BBR when the kernel says that it loses packets, and that is now the default.
- [2761](2761-why-slow-machines-got-worse.md) Slow machines had got worse, probably because large groups of signatures looked like a queue.
- [2763](2763-two-lanes-against-the-window-on-31-machines.md) On 31 machines the window beat two lanes, and stays.
- [2764](2764-where-the-time-goes-with-bare-parts.md) Where the time goes on 31 machines without IFMA: in checks, and in serving a region that returns.
- [2762](2762-a-heavy-client-leaves-slow-members.md) The Rust SDK counts a slow member as farther by a part of its excess, so that a heavy client leaves it too.
- [2800](2800-choosing-and-moving-holders.md) Every lane takes its holders from one ring that interleaves the sites, and leaves those that are slow.
- [2801](2801-deferred-acknowledgements.md) In a large committee, small bundles are acknowledged at first only to their own members and the leaders.
- [2802](2802-a-sudden-high-load.md) A network with fewer copies starts with a wide window and large blocks, and takes manifests as soon as its lanes are busy.
- [2840](2840-vote-on-claims.md) With fewer copies, a vote is signed at once and withheld until its payloads are stored. Verdicts may come later, and members step in for lanes that lack claims.
- [2540](2540-split-the-command-line.md) The command line is two libraries and an empty binary, so an edit to the protocol compiles a third less.
- [3120](3120-a-manual-that-says-each-thing-once.md) A manual for users that says each thing once.
- [3130](3130-a-short-manual-for-operators.md) A short manual for operators.

## The old words

[The glossary](../docs/glossary.md) defines the present terms.

| in older entries | now |
|---|---|
| the wait | latency |
| liar; a lie | Byzantine member; an attack |
| the core, `Core` | the replica, `Replica` |
| level | in sync |
| standing | a member's status, or a transaction's inclusion status |
| carry | checkpoint |
| draft | uncertified batch |
| promises, on disk | safety state |
| marker; untrusted | recovery nonce; recovering |
| patience | view timeout, which is now the pacemaker's deadline |
| shun | ban |
| lot; hand-over | leader shuffle; handover |
| the bench | a list of excluded leaders, which no longer exists |
| the door | admission at the entry member |
| `Book`; `Clerk` | the ledger's `LedgerState`; its `Writer` |
| doctoring | history mutation |
| P1 to P8 | [the promises](../README.md#the-promises); P3 is the latency promise |
| R8, G5 and the like | rules of [the protocol](../docs/spec/protocol.md) and of [the ledger](../docs/spec/ledger.md) |
| position `14.9902` | `14:9902` |
- [400](400-an-ancestor-shows-a-distant-fork.md) Evidence shows a fork between distant early certificates by an ancestor and its path.
- [401](401-one-file-and-a-tc.md) One early certificate and the TC that drops it are evidence. With no TC, the two files must meet.
- [402](402-unconfirmed-times-count-towards-a-quorum.md) Unconfirmed times counted towards a quorum. That let a short jump move log time, and was undone.
- [440](440-more-errors-quoted-a-key.md) More errors quoted a key file that was given by mistake, or a TLS key that had lost its line breaks.
- [441](441-liars-multiplied-the-requests-for-ancestors.md) Liars made `larkspur evidence` ask for an ancestor for every pair of headers. It now asks about neighbours.
- [442](442-a-crash-lost-the-ancestors-of-an-early-certificate.md) The safety state keeps the digests between the log's end and the tip, so a crash loses no ancestor.
- [443](443-two-qcs-would-name-an-honest-member.md) Evidence from two QCs would name an honest member, so one file still shows no fork that has no TC.
- [444](444-unconfirmed-times-can-only-put-a-clock-back.md) Unconfirmed times can put a clock back, and never forward. Both rules left over from 402 let log time move.
- [445](445-no-rule-about-copies-bounds-what-a-lane-writes.md) No simple rule about copies bounds what a Byzantine lane makes members write. The known issue stays.
- [450](450-the-typescript-sdk-speaks-http2-itself.md) The TypeScript SDK speaks HTTP/2 itself, so that no member's bytes reach the assertions in Node's.
- [451](451-a-new-wallet-could-lose-its-directory.md) The example's wallet synced its files and their directory, but not that directory's own name.
- [452](452-a-hung-member-slowed-the-watcher.md) A watcher waited for the slowest member before it asked about its next held claim.
- [453](453-repeats-took-the-room-of-new-transactions.md) What waits for the disk has room of its own, so repeats no longer get new transactions refused. A repeat still reads its whole batch.
- [430](430-a-copy-lacked-a-replacement.md) The manifest lists replaced batches, so a start notices a copy that lacks their files.
- [431](431-a-record-for-each-forced-transaction.md) `forced` has a record for each transaction, so a directory that has caught up can be paired with the true one.
- [432](432-a-witness-that-could-not-write.md) A witness that cannot write its memory removes it, and a backup asks for the rounds before its first. A full backup stays a known issue.
- [433](433-disown-for-one-start.md) An operator disowns an abandoned copy for one start, by a file that the start deletes.
- [434](434-a-replayed-token-vouched.md) A member signs its calls as a witness with the ledger's challenge, so a replayed token neither vouches nor tells the time.
- [420](420-a-mirror-keeps-what-is-not-posted.md) A mirror keeps every batch until it is posted, and a start repairs its older file of bodies.
- [421](421-a-stopped-start-looked-like-damage.md) A start that was stopped between the two safety files no longer raises an alarm.
- [422](422-a-lost-batch-and-an-empty-ledger.md) A member that waits for a lost batch starts at height 1 if the ledger has none.
- [423](423-prune-by-the-ledgers-settled-batch.md) A member that cannot catch up prunes by the ledger's last settled batch.
- [435](435-probes-shrink-on-a-narrow-link.md) Tried and undone (480): posts shrank when they timed out and the ledger had stood still for 30 s.
- [436](436-three-known-issues-of-the-ledger-stay.md) Why a long slow spell, a ledger that keeps restarting, and the ids of a repaired batch stay known issues.
- [454](454-a-second-queue-for-addresses-that-connect-fast.md) An address that connects fast is sent to a second queue in the kernel, so up to 16 keep nobody else out.
- [455](455-two-limits-and-a-lead-left-as-they-are.md) Not built: a GOAWAY for surplus connections, and a lower limit on memory. An empty token was no bug.
- [460](460-five-rules-against-the-stockpile-failed.md) Five rules against the stockpile were built and failed. An attacker that first earns a large share stalls clients for longer than we had published.
- [424](424-no-disk-shows-a-first-start.md) A member no longer takes a blank disk for a first start.
- [425](425-ready-before-it-votes.md) A restarted member is ready before it votes, and that stays a known issue.
- [410](410-a-far-member-never-gained-on-the-committee.md) Catching up counts the batches that are made in a round trip, so that a far member rejoins.
- [411](411-both-loaded-campaigns.md) The loaded campaign is played in both its forms. One peer's refusal no longer brings in the ledger, and repeated acknowledgements make room on a full link.
- [470](470-the-typescript-sdk-races-addresses.md) The TypeScript SDK races a name's addresses, backs off from a dead member, and bounds an idle connection.
- [471](471-a-test-of-order-assumed-no-refusal.md) A test of a stream's order failed under load because it assumed that no member refuses.
- [472](472-a-wallet-syncs-every-directory-it-may-have-made.md) A wallet syncs every directory that an earlier process may have made.
- [475](475-copies-give-way.md) A mirror's copies of batches give way to its bodies, repair the log, and are released only by a signed round. Inodes count as room.
- [476](476-posted-copies-give-way-first.md) A mirror that is short of room gives up the copies that the ledger has before those that it lacks.
- [477](477-copies-are-deleted-in-the-background.md) Released copies are deleted in the background and outside the lock, so a slow mirror does not hold up the writer.
- [480](480-shrinking-posts-is-undone.md) Posts no longer shrink, as they stayed small for as long as the ledger's disk was slow.
- [481](481-a-failed-start-used-up-the-choice-to-disown.md) A start of the ledger that fails no longer uses up `--disown-once`.
- [485](485-a-member-takes-its-own-queue-for-distance.md) Behind a deep buffer, a member that catches up asks for too much. The least round trip cures that, but failed another test.
- [592](592-trading-the-newest-copies-for-the-oldest.md) A mirror that has overflowed does not follow the ledger back. Trading its newest copies for the oldest lost data in another way, and was not kept.
