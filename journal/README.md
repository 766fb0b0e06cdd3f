# The journal

Each entry records one decision: the problem, the options with their measurements, what we chose, and what we guessed wrong.
An entry describes the code as it was when the entry was written, so its paths, rule numbers and figures may be out of date.
[The documents](../docs/README.md) say what is true now. Entries up to 078 belong to version 0.1, and use [older words](#the-old-words).

## Start here

These twenty decisions still shape the design. The sections after this one list every entry.

**Ordering**

- [002](002-propose-a-bundle-at-once.md) Every member sends its own bundles, and a leader proposes one at once, with no proof of availability.
- [001](001-a-leader-that-does-not-wait.md) A leader proposes a chain of blocks without waiting for their QCs.
- [121](121-long-terms-and-complaints.md) Terms last 10 s, and end early by complaints that bind nobody.
- [158](158-acknowledge-bundles-and-keep-one-deadline.md) Liveness rests on acknowledged bundles and one deadline, so a leader is blamed only for what it controls.
- [004](004-check-signatures-while-the-block-commits.md) Only some members verify each client's signature, while the block commits.
- [172](172-sign-early-with-the-order-vote.md) Members sign with their order vote, which gives clients a certificate one round sooner.
- [610](610-a-transaction-names-the-one-that-it-follows.md) The order of two transactions is kept only if the sender signs it.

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

## Bugs

One entry for each: how it showed, its cause, the fix, what that cost, and the test.

- [184](184-a-second-lost-disk-stopped-the-committee.md) A second lost disk stopped the committee while the first member caught up.
- [185](185-a-wiped-member-waited-for-a-batch-that-it-did-not-need.md) A wiped member waited for a batch that it did not need.
- [186](186-a-full-disk-could-not-be-pruned.md) A member whose disk had filled could not prune.
- [187](187-a-repair-had-no-header-to-begin-from.md) A running member's repair had no header to begin from.
- [188](188-members-on-old-disks-did-not-ask-the-ledger.md) Members on old disks voted although the ledger knew better.
- [189](189-both-safety-files-were-on-one-disk.md) Both copies of the safety state were on one disk.
- [190](190-the-ledger-on-an-old-disk.md) The ledger's two copies shared one directory, so an old disk lost confirmed transactions.
- [191](191-one-bad-bit-in-a-settled-batch.md) One bad bit at the ledger destroyed a settled batch.
- [192](192-old-headers-slow-look-ups.md) Strangers who read old headers slowed the ledger's look-ups.
- [195](195-witnesses-forgot-the-ledgers-rounds.md) Members forgot the ledger's rounds at a restart, so old copies of it signed them again.
- [196](196-one-slot-with-two-receipts.md) A copy of the ledger that was a second old gave one slot two receipts.
- [197](197-confirming-what-cannot-settle.md) Members went on confirming beside a ledger that could not settle their log.
- [198](198-a-stale-copy-stopped-the-true-ledger.md) What a stale copy had signed stopped the true directory for good.
- [199](199-feeds-stopped-while-the-ledger-was-down.md) A restart while the ledger was down stopped every new reader.
- [200](200-a-batch-passed-as-an-opening.md) A later batch passed as the opening, and evidence named an honest member.
- [201](201-a-power-cut-led-to-a-midway-start.md) A power cut in a member's first write let a quorum frame it.
- [202](202-a-padded-opening.md) A quorum padded its opening until the evidence was too large to verify.
- [203](203-no-test-forged-a-tc.md) No test noticed if a TC's signatures went unchecked.
- [204](204-the-watcher-and-a-fork.md) The watcher told the loser of a fork `consistent`, and missed a fork between its sources.
- [205](205-one-bit-cost-the-watcher-its-log.md) One bit cost a watcher its log, and one bad file its start.
- [206](206-a-follower-called-fresh-ids-pruned.md) A follower said `pruned` of fresh ids.
- [207](207-one-certificate-filled-the-watcher.md) One certificate filled a lagging watcher's 4,096 places.
- [208](208-f-plus-one-members-forked-and-were-not-named.md) f+1 members forked early certificates, and nobody could name them.
- [209](209-whom-evidence-cannot-name.md) Open: a whole quorum can hide, and a member on an old disk is named.
- [210](210-payments-trusted-a-damaged-database.md) Payments trusted a damaged database, or never started again.
- [211](211-the-wallet-paid-twice.md) The wallet paid twice after a refusal, and could not start once members had pruned.
- [212](212-a-preconfirmation-without-its-transaction.md) A member could leave the transaction out of a pre-confirmation.
- [213](213-a-closed-pipe-hid-the-verdict.md) A closed pipe turned any verdict into success.
- [214](214-a-fresh-install-crashed.md) A fresh install of the TypeScript SDK crashed at import.
- [215](215-a-member-aborted-python-clients.md) One member aborted a Python client, or filled its memory.
- [216](216-a-member-killed-typescript-clients.md) One member killed or hung a TypeScript client on Node 20.
- [217](217-a-member-held-the-feed-by-saying-pruned.md) One member kept Rust readers behind by saying `pruned`.
- [218](218-a-large-batch-stopped-slow-readers.md) One large batch stopped slow Python and TypeScript readers.
- [219](219-applications-without-the-order-of-a-stream.md) The guides let an application rely on the order of a stream.
- [220](220-the-order-of-a-stream-checked-again.md) The argument that a stream's order cannot be kept holds, and five places still promised it.
- [221](221-a-slow-batch-from-the-ledger-never-came.md) A batch that took over 3 s to come from the ledger never came.
- [222](222-the-rest-of-the-known-limits.md) The rest of the known limits, each fixed, listed or dismissed.
- [225](225-a-dropped-acknowledgement-halted-the-committee.md) One Byzantine member halted the committee for good, by making members drop an acknowledgement of a badly signed bundle.
- [226](226-a-reopened-lane-reordered-a-stream.md) A lane that reopened sent an excluded transaction again, which then followed later ones.
- [227](227-an-old-bundle-hid-a-due-one.md) A bundle from before a restart, with a higher incarnation, kept the new ones from becoming due.
- [228](228-one-vote-for-a-long-skip.md) One vote for a skip of twenty views stopped 31 members for 24 s. Skips are now short, and a member that has just started is no witness.
- [229](229-the-backoff-outlasted-the-outage.md) The backoff of an outage lasted for minutes after it. It now also halves whenever it has not been needed for 1.4 s.
- [230](230-a-leader-starved-one-member.md) A leader could commit on time and delay every certificate, by keeping one member from a QC or a verdict.
- [231](231-a-backlog-was-fetched-too-slowly.md) A backlog of committed bundles was fetched at the pace of the round trip, and a long chain one block at a time.
- [232](232-runs-of-batches-share-a-link.md) On a slow link, runs of batches made each other late, and were all asked for again.
- [233](233-a-round-was-due-before-it-could-be-absorbed.md) A round that closed in the future was due at once, so every leader was deposed.
- [234](234-a-byzantine-member-can-reorder-a-stream.md) Open: one Byzantine member can reorder any stream, by copying its transactions into its own lane.
- [235](235-one-mistaken-member-was-enough-for-a-skip.md) A vote to skip k leaders needs f+1+k witnesses, so one member with a flaky network no longer stops 31 for 4.4 s.
- [236](236-three-stalls-that-seeds-and-searches-found.md) A leader no longer resigns for a burst of writes, a slow catch-up no longer starts over, and a member that is behind forgets the blocks that it lacked.
- [237](237-stranded-bundles-held-the-window-open.md) Bundles that do not become available stop counting as load.
- [238](238-the-oracle-widened-its-own-bound.md) The liveness oracle gives no time for deposed honest leaders or slow links.
- [239](239-a-stockpile-held-up-the-oldest-block.md) The oldest uncommitted block asks again before later ones ask at all, which shortens a stockpile's stall and does not end it.
- [240](240-a-relay-cuts-honest-links.md) A relay cut the links between honest members.
- [241](241-bytes-that-cost-no-tokens.md) Bytes that never became a message cost no tokens.
- [242](242-a-suspended-machine.md) A member that woke from a suspension answered from its old log.
- [243](243-a-slow-read-ended-a-resubmission.md) A slow read ended a resubmission, and the SDK banned honest members.
- [244](244-no-bound-on-the-wait-in-admission.md) Nothing bounded the wait in admission.
- [245](245-expired-ids-on-the-checker.md) A stranger made the checker read the disk.
- [246](246-memory-that-nobody-was-charged-for.md) Look-ups and unread sockets held memory that nobody was charged for.
- [247](247-a-restarted-member-got-everything-twice.md) A restarted member got every transaction twice, and never rejoined under a load of 43% of its link.
- [248](248-a-longer-route-passed-for-a-queue.md) A route that grew longer passed for a queue, and closed the window until it changed back.
- [249](249-the-third-block-of-an-idle-second.md) The test of an idle committee forgot the block with which a slow one opens each view.
- [250](250-the-window-followed-the-rate-down.md) A queue that less load does not drain narrowed the window until it could not carry the peak load.
- [251](251-four-limits-that-stay.md) Open: memory for many connections, floods of connections, unanswered surplus ones, and the cost of a repeat.
- [255](255-expired-of-a-posted-transaction.md) The ledger called a posted transaction expired.
- [256](256-a-strangers-read-on-the-writer.md) One address stopped settlement by forcing old transactions.
- [257](257-a-web-page-stalls-the-ledger.md) Any web page could stall the ledger.
- [258](258-the-ledgers-clock-jumps-ahead.md) One round closed a year ahead stopped forcing for a year.
- [259](259-probes-filled-the-ledgers-link.md) Posters' probes filled the ledger's link, and a stranger could make them all yield.
- [260](260-a-full-inbox-closes-early.md) A few addresses could deny forcing, and so could an honest rush.
- [261](261-a-quorums-clocks-jumped-ahead.md) A quorum's clocks were an hour ahead for two seconds.
- [262](262-forcing-while-batches-are-lost.md) Nothing could be forced while both directories lacked a recent batch.
- [263](263-leaders-wait-for-large-rounds.md) A burst of early rounds stalled a healthy committee.
- [264](264-a-pause-is-not-a-lasting-jump.md) A ledger that was paused believed a clock that was ahead.
- [265](265-a-corrected-clock-is-doubted-again.md) A member whose clock had once been ahead never doubted such a jump again.
- [266](266-a-small-round-behind-a-large-one.md) A small round behind a large one deposed honest leaders.
- [267](267-a-time-that-the-log-never-reached.md) Members trusted a time that the log had never reached.
- [268](268-a-start-during-a-jump.md) Members that started during a jump of all clocks ended the others' doubt.
- [270](270-documents-that-misled.md) Four documents understated what fails, and four limits had no test.
- [275](275-two-old-disks-in-turn.md) Two old disks in turn contradicted an early certificate, and three rules against it failed. See 277.
- [276](276-a-dropped-batch-awaited-repair.md) A batch that a start had dropped awaited repair for ever, which kept the member from catching up.
- [277](277-early-shares-wait-after-a-start.md) Early shares are withheld after a start, which prevents three runs of old disks in turn. Others stay open.
- [278](278-a-leader-halved-a-backoff-that-it-needed.md) Each leader halved a backoff that it still needed, and then deposed the next one. Lost bundles were sent again too slowly.
- [280](280-two-ways-to-blame-an-honest-leader.md) A bundle from before a restart is not due without reports, and a stale guess no longer blocks a holder.
- [281](281-campaigns-and-tests-that-hid-bugs.md) New campaigns have long terms, lasting loads and ledger reads that take bandwidth, and the oracle holds runs to the published figures.
- [282](282-one-name-read-all-its-rivals.md) An acknowledgement that would be pushed out at once is ignored, as f members could halt the committee by repeating it.
- [285](285-an-old-ledger-denied-during-its-wait.md) An old ledger denied things while it waited for witnesses.
- [286](286-a-rolling-upgrade-stopped-rounds.md) A rolling upgrade was accepted, and then no round was absorbed.
- [287](287-a-false-alarm-after-an-abandoned-copy.md) A follower raised a false alarm after a copy of the ledger was abandoned.
- [288](288-a-killed-start-lowered-the-posted-height.md) A killed start without either store lowered the posted height.
- [289](289-the-wallet-forgot-a-payment-too-soon.md) The wallet forgot a payment before its proof was handed over, and paid again.
- [290](290-one-request-hung-the-typescript-sdk.md) One unanswered request to the ledger hung the TypeScript SDK.
- [291](291-a-follower-denied-what-it-had-served.md) A follower on an old copy denied what it had served.
- [292](292-wiped-members-vouched-for-an-old-ledger.md) Members with new disks vouched for an old copy of the ledger.
- [293](293-a-suspended-ledger-doubted-its-clock.md) A ledger that woke from a suspension forced a transaction that had expired.
- [294](294-an-interrupted-write-counted-as-divergence.md) A record that never left made an old directory count as diverged.
- [295](295-an-idle-committee-raced.md) With terms of one block, an idle committee certified 14 to 21 batches a second.
- [296](296-a-posted-preconfirmation-lacked-its-transaction.md) The ledger's pre-confirmations lacked their transaction.
- [297](297-payments-said-pruned-too-soon.md) Payments said `pruned` of a transaction that it had yet to execute.
- [298](298-an-old-copy-signed-a-record-that-never-left.md) An old directory signed a record that had never left, within its wait.
- [299](299-members-vouched-with-a-doubtful-memory.md) Members vouched with a memory that they had reason to distrust.
- [300](300-openings-outlast-a-bad-disk.md) The file `openings` now outlasts a failed read, damage and a full disk, and covers fetched batches.
- [301](301-the-ledger-keeps-its-last-certificate.md) The ledger keeps its last certificate apart from its batches, so R5 holds when those are lost.
- [302](302-pruned-openings-and-halted-members.md) Evidence takes from the ledger what a member has pruned, and the watcher asks halted members.
- [303](303-a-round-far-ahead-of-the-log.md) A witness takes a round that is far ahead of its log from f+1 peers.
- [310](310-a-rush-waited-minutes-for-its-proofs.md) The senders of a rush waited minutes for their proofs.
- [311](311-a-batch-held-memory-for-its-blocks-copies.md) A batch that keeps little of its block no longer holds that block's memory.
- [312](312-a-flood-ran-out-before-its-test-was-done.md) The test of a heavy client slows the committee until its flood is ten times too much.
- [313](313-abstain-after-a-start.md) A member abstains after a start and is ready only after a fresh commit, so any number of old disks in turn are safe.
- [314](314-the-last-gap-of-a-long-catch-up.md) After a long catch-up a member asks for the last gap at once, before bundles resume.
- [320](320-recover-by-a-roll-call.md) Up to 2f members that lose their disks at once recover by a roll call.
- [370](370-holes-in-a-copy-of-the-ledger.md) The ledger answered before it had filled the holes in a copy of its directory.
- [371](371-a-full-disk-dropped-an-alarm.md) A watcher with a full disk dropped an alarm.
- [372](372-log-time-ahead-fooled-a-follower.md) A log time that was ahead made a follower think that it had caught up.
- [373](373-an-anonymous-stream-refused-a-good-token.md) A stream that began without a token refused a good one for ever.
- [374](374-the-wallet-paid-twice-after-a-second-close.md) The wallet paid twice after a payment was closed twice.
- [375](375-a-post-took-a-heartbeat-for-its-answer.md) A POST took a heartbeat for its answer.
- [376](376-a-quoted-key-and-replaced-files.md) An error quoted a key, and three commands replaced files.
- [327](327-an-old-ledger-catches-up.md) A ledger on old copies of both directories catches up from the members.
- [352](352-a-hidden-qc-that-hits-every-time.md) `plant-bugs` plays each scripted attack once again.
- [353](353-full-rounds-excused-too-much.md) The audit tells early rounds from scheduled ones by the time, and knows a true `shutting_down`.
- [354](354-four-tests-held-to-planted-bugs.md) The tests of the heavy client, the route, the idle committee and the watcher now catch their planted bugs.
- [355](355-a-campaign-for-the-newest-attacks.md) Seeds from 6,000,000,000 on draw the attacks that no campaign drew, and found two stalls.
- [356](356-tests-that-passed-by-their-seed.md) Four tests that passed by their seed were wrong, and the system was not.
- [357](357-a-test-of-the-followers-clock.md) A follower whose clock was ahead at its start is tested.
- [321](321-a-mirror-keeps-the-newest-blocks.md) A mirror keeps the newest blocks too, so a committee outlives the loss of every log.
- [322](322-a-lost-certificate-held-up-recovery.md) A member that comes back no longer waits for a certificate that has been lost.
- [323](323-the-roll-calls-tests-missed-two-rules.md) The roll call's tests now notice two more of its rules, and its oracle excuses less.
- [324](324-a-mirror-lacked-large-and-earlier-blocks.md) A mirror keeps 256 blocks of any size, and a new one is filled from the log.
- [325](325-a-test-of-pruning-assumed-equal-files.md) A test of pruning assumed that two members' files end at the same batch.
- [380](380-a-program-in-anothers-directory.md) A member, a follower or the ledger started in another's directory, or rewrote it.
- [381](381-join-did-not-ask-the-ledger.md) `setup join` made a second founding disk while only the ledger answered.
- [382](382-pruned-during-an-outage-of-the-ledger.md) Payments said `pruned` during an outage of the ledger, and a forced order never reached the till.
- [383](383-a-record-planted-in-an-opening.md) A leader could plant a record in the file of openings, and stop every later start.
- [384](384-false-codes-that-check-passed.md) `check` passed false refusal codes, and two documents misled.
- [328](328-a-paused-ledger-took-its-members-for-absent.md) A ledger that had been paused gave receipts that no member held.
- [329](329-rounds-ahead-stay-on-disk.md) The ledger's memory no longer grows with each round of a silent committee.
- [330](330-forcing-without-unsettled-batches.md) Forcing no longer waits for lost batches that are not settled.
- [331](331-a-pause-no-longer-than-the-slow-spell.md) After a slow probe, a poster pauses for a round at most, unless the link has been slow for longer.
- [332](332-members-tell-the-time-at-a-start.md) At a start, a quorum of members tells the ledger that its clock is ahead.
- [333](333-large-rounds-two-ideas-rejected.md) Two known issues of large rounds stay, because each easy fix makes the other worse.
- [334](334-five-faults-of-the-catch-up.md) A tester found five faults in the ledger's catch-up. Four are fixed.
- [385](385-a-member-can-abort-node-20.md) One member can abort a TypeScript client on Node 20: reproduced, and not fixed.
- [386](386-charge-a-connections-first-input.md) A connection's first input was free. Charging it takes the worst attack from 2,067 MiB to 1,877.
- [387](387-answer-a-connection-that-cannot-wait.md) A surplus connection that cannot wait is now answered, if it speaks HTTP/1 without TLS.
- [388](388-one-address-that-connects-fast.md) One address that connects fast still keeps others out: two designs, and why neither is adopted.
- [340](340-a-returning-member-still-got-things-twice.md) A returning member fetches nothing that is still on its way, and asks for as many batches as its link can carry.
- [341](341-ask-which-bundles-were-lost.md) A lane asks which of its bundles were lost, and the loaded campaign draws every tuning and load again.
- [342](342-old-bundles-were-proposed-optimistically.md) A leader proposes optimistically only what has just come.
- [377](377-a-lost-ping-hid-a-refusal.md) A lost ping hid the refusal of a false token.
- [404](404-a-full-log-disk-aborted-every-node.md) A log line that could not be written aborted the process.
- [405](405-a-retry-overwrote-the-evidence.md) `--again` replaced the first proof with one that contradicted it.
- [403](403-the-machines-clock-stepped-during-ci.md) A step of the wall clock failed two tests whose checkers go by the steady clock.
- [406](406-a-feed-kept-the-patience-of-an-outage.md) The source that ended an outage could keep a Rust feed behind.
- [407](407-a-moved-ledger-left-its-mirror-behind.md) Moving `--data` to a copy dropped the default mirror.
- [408](408-five-small-faults-of-settings-and-procedures.md) Bounds on times, the room on a mirror, ignored flags of `join`, and the remedy for a bad sector.
- [409](409-a-review-of-what-we-called-impossible.md) Four arguments that no rule can help claimed too much.
- [488](488-a-response-was-uncharged-until-the-next-turn.md) A body that was made at the end of a turn was charged only in the next.
- [489](489-connections-changed-places-at-a-start.md) The second listener was set up late, so a test of the order of admission could fail.
- [490](490-another-namespace-kept-an-aborted-volume.md) The harness's power loss left a volume read-only if another mount namespace existed.
- [491](491-a-test-ended-before-its-attack-arrived.md) The test of junk from a member could end before the junk had arrived.
- [500](500-a-check-gave-up-on-a-ledger-that-was-starting.md) A check gave up on a ledger that was starting.
- [501](501-a-restart-forgot-a-fork.md) A restart made a runner forget a fork.
- [502](502-a-fork-stopped-runners-of-the-settled-log.md) A fork stopped runners of the settled log.
- [503](503-a-follower-dropped-the-round-that-showed-a-fork.md) A follower dropped the round that showed a fork.
- [504](504-timed-checks-run-alone.md) Checks with real processes run alone.
- [505](505-a-feed-heard-of-rounds-only-from-its-source.md) A Rust feed heard of rounds only from its source.
- [510](510-a-test-of-pruning-killed-its-member-too-early.md) A test of pruning failed now and then, because it killed its member before the log on disk was past the expiry of the ids.
- [520](520-the-follower-benchmark-failed-for-being-slow.md) The follower's benchmark reopens a feed that a server rightly ends for being out of sync, and checks that claim.
- [521](521-a-stall-made-clients-give-up-on-a-proof.md) A stalled member says `pending` of a transaction that lacks only its certificate, so that clients do not give up.
- [522](522-checks-that-failed-by-chance.md) How the checks of the SDKs, the deployment, the APIs and the audit failed on a busy machine.
- [530](530-the-mirror-is-named-unless-nothing-has-moved.md) The ledger takes its default mirror only at its first start, or on the same directories as at its last.
- [540](540-the-ledger-signs-its-posted-height.md) The ledger signs its posted height, so an impostor cannot choose which copies a full mirror keeps. Journal 590 replaced its rule.
- [541](541-a-start-moves-copies-out-of-a-full-mirror.md) Moving copies out of a full mirror let a start succeed, but a tester lost confirmed batches by it, so it was undone.
- [542](542-no-backup-holds-all-that-is-forced.md) No backup holds all that can be forced, and one on disk only moved the limit.
- [543](543-two-of-the-reviewers-ideas-were-tried.md) Closing rounds by the believed time gave a transaction two slots, and one member's blocks can show some forks.
- [550](550-a-member-cut-off-from-the-ledger-never-pruned.md) A member that alone cannot reach the ledger never prunes. It now says so, but our fix lost data and is undone.
- [551](551-join-advised-spending-the-permit.md) `setup join` advised spending the permit after any error, and set-up accepted URLs that clients refuse.
- [552](552-stale-statements-in-the-operators-guides.md) The operators' guides had twenty false or stale statements, and some advised alerts had no rule.
- [560](560-feeds-ask-the-ledger.md) Python and TypeScript feeds ask the ledger for its newest round, as members on a rejected log keep it back.
- [561](561-one-source-and-bursts.md) Python knows when it has only one source, which still does not save a feed from bursts on a narrow link.
- [570](570-a-late-first-certificate.md) A member that joined with a lost log and no certificate searches for its start when the first one comes.
- [571](571-a-member-waits-for-ids-that-it-may-forget.md) Damage to batches whose ids have long expired still keeps a member out until they are fetched.
- [580](580-one-bad-record-cost-a-mirror-its-later-blocks.md) One bad record cost a mirror its later blocks; a start now sets them aside, and stepping over the record proved unsafe.
- [585](585-probes-for-pruned-batches-wait-for-a-timeout.md) Open: while the ledger is down, a wiped member waits out a timeout for each pruned batch that it probes.
- [586](586-three-mistakes-on-the-command-line.md) The command line refuses an enormous round, a lifetime of 0, and a second key in one directory.
- [590](590-a-nonce-for-the-posted-height.md) The ledger signs its posted height with the caller's nonce, so a mirror can follow it down to an old copy.
- [591](591-a-stale-record-of-the-last-start-was-believed.md) A record that says "never started" is not believed of directories with a history, and set-up removes an earlier key's.
- [842](842-bug-a-client-gave-up-when-every-member-had-left.md) A Rust client gave up when every member that it knew had left.
- [843](843-bug-an-old-disk-with-rotated-keys-would-not-start.md) A member with an old disk and rotated keys would not start.
- [1200](1200-bug-leavers-were-released-with-the-only-copy.md) On Ethereum, settled does not mean kept: one rule says when a batch may go, and leavers wait for the archives.
- [1201](1201-bug-empty-logs-and-watchers-dropped-what-no-archive-had.md) Empty logs skip, and watchers prune, only what the archives have or f+1 members have let go.
- [1202](1202-bug-a-spare-replayed-the-whole-history.md) A spare searches for its start only from a batch that is shown to be near the end of the log.
- [1203](1203-bug-old-disks-contradicted-a-settled-confirmation.md) Members that have all just started wait until one has heard from an up-to-date ledger, or an operator signals.
- [1204](1204-bug-old-disks-went-on-with-a-closed-epoch.md) A posted header of a later epoch keeps a member from joining, and makes it fetch closing proofs.
- [1205](1205-bug-an-old-first-certificate-made-members-replay-the-history.md) The same wait keeps members with lost logs from starting by an old certificate.
- [1220](1220-bug-a-restored-ledger-signed-a-served-round-again.md) A restored ledger signed a served round again. Rounds and receipts now leave only once a quorum has synced a draft of them.
- [1221](1221-bug-a-late-member-stopped-a-ledger-that-had-caught-up.md) One late member stopped a ledger that had caught up, with a receipt that no client ever had.
- [1222](1222-bug-a-restored-ledger-waited-for-a-round-that-nobody-had.md) A restored ledger waited for an operator if a client showed a round whose parent nobody had.
- [1223](1223-bug-an-old-copy-gave-up-on-its-witnesses-too-soon.md) An old copy waited only 20 s for witnesses, however much time the promise of two rounds left.
- [1224](1224-bug-receipts-left-unwitnessed-at-a-change-of-committee.md) At a change of committee, receipts left that no member had.
- [1225](1225-bug-a-restored-ledger-never-read-its-archive.md) A restored ledger stayed catching up in silence, for batches that its archive had.
- [1226](1226-bug-a-restore-stopped-at-the-archives-last-round.md) A restore stopped at the archive's last round, and reported success.
- [1227](1227-bug-the-ledger-never-repaired-a-batch-from-its-archive.md) The ledger never repaired a batch from its archive.
- [1228](1228-bug-a-restore-could-not-go-on-from-a-second-archive.md) A restore could not go on from a second archive, and pruned by one copy.
- [1229](1229-bug-a-killed-restore-could-not-be-run-again.md) A restore that was killed before its first label could not be run again.
- [1230](1230-bug-a-pause-used-up-the-wait-for-witnesses.md) A pause used up the ledger's wait for witnesses.
- [1231](1231-bug-a-failed-read-erased-a-members-backup.md) One failed read made a member erase its backup of forced transactions.
- [1232](1232-bug-a-restore-pruned-what-too-few-archives-had.md) A restore pruned a backup's batches that too few archives had.
- [1233](1233-bug-a-longer-lifetime-made-new-ids-pruned.md) After a plan raised the lifetime, a pruning ledger called new transactions pruned.
- [1240](1240-bug-a-wiped-follower-never-read-its-own-archive.md) A wiped follower never read its own archive.
- [1241](1241-bug-a-repair-stopped-an-archive-for-good.md) A repair stopped an archive for good.
- [1242](1242-bug-a-wiped-follower-did-not-go-on-from-the-head.md) A wiped follower did not go on from the head.
- [1243](1243-bug-one-cold-object-stopped-verify-and-repair.md) One cold object stopped `verify` and the repair.
- [1244](1244-bug-a-loss-after-pruning-was-never-noticed.md) A loss after pruning was never noticed.
- [1245](1245-bug-nobody-read-rounds-back-before-pruning.md) Nobody read rounds back before pruning.
- [1246](1246-bug-one-member-checked-a-chunks-bytes.md) One member checked a chunk's bytes.
- [1247](1247-bug-verify-stopped-at-an-old-head.md) `archive verify` stopped at an old head.
- [1248](1248-bug-an-unmounted-archive-was-made-anew.md) An archive that was not mounted was made anew.
- [1249](1249-bug-a-store-without-conditional-writes-lost-objects.md) A store without conditional writes had objects replaced.
- [1250](1250-bug-a-long-round-gave-no-proofs.md) The oldest payments of a very long round got no proof.
- [1251](1251-bug-a-hung-directory-took-the-nodes-threads.md) A directory that hung took the node's threads.
- [1252](1252-bug-four-uploads-timed-out-together-for-ever.md) Four uploads timed out together, for ever.
- [1253](1253-what-the-fixes-to-archives-and-copies-left-open.md) What the fixes to archives and copies left open, with a test or a verdict for each case.
- [1260](1260-bug-bench-passed-a-run-in-which-members-crashed.md) A process that crashes or stays stuck now fails `bench`, `check` and `demo`.
- [1261](1261-bug-verify-passed-json-with-a-made-up-id.md) `verify` and `receipt` now refuse every field that the proof does not give.
- [1262](1262-bug-an-empty-eth-call-made-a-settled-transaction-dead.md) An empty answer from the Ethereum node is now its failure, and no longer "no slot".
- [1263](1263-bug-a-rebuilt-index-denied-settled-transactions.md) A follower now denies an id only if no pruned batch can hold it.
- [1264](1264-bug-a-follower-with-a-short-log-denied-what-was-settled.md) A follower now shows no stored round that its log does not reach.
- [1265](1265-bug-a-follower-believed-an-ethereum-node-that-was-behind.md) A follower denies nothing while its log, or its clock, shows that its Ethereum node is behind.
- [1266](1266-bug-a-feed-lost-batches-to-its-readers-own-error.md) Feeds no longer skip batches, or end silently, after a callback throws or a wait times out.
- [1267](1267-bug-a-forced-slot-was-given-as-a-payments-position.md) A payment's `position` has a type of its own when it is only an upper bound.
- [1268](1268-bug-a-wallet-gave-one-payment-two-positions.md) A call that loses the race to save a proof now gives the saved one.
- [1269](1269-bug-a-wallet-signed-a-retry-with-another-payload.md) The SDKs now copy a caller's buffer before they keep it.
- [1270](1270-bug-a-wallet-never-replaced-a-damaged-proof.md) A wallet now lists a payment whose proof is damaged, and keeps the next proof beside it.
- [1271](1271-bug-a-dead-follower-turned-settled-into-a-void-slot.md) The contract's forced proof no longer stands in for a follower once the settled head has passed it.
- [1272](1272-bug-a-python-bookmark-failed-after-a-change-of-committee.md) Python's `follow` now takes a bookmark's bytes, and learns its epoch first.
- [1273](1273-bug-a-hung-ethereum-node-stopped-a-python-wallet.md) Python's calls to the Ethereum node now have threads of their own.
- [1274](1274-bug-a-member-wrapped-a-damaged-signature-in-a-proof.md) Over HTTP, a repeat's bytes go into its proof only if they verify.
- [1275](1275-bug-a-mistyped-id-was-said-to-have-a-position.md) A look-up of an id whose batch is pruned now says `pruned`.
- [1276](1276-bug-a-failed-request-made-a-true-proof-false.md) A failure to get closing proofs is now `unreachable`, and no verdict on a proof.
- [1277](1277-bug-settle-waited-on-a-refuted-pre-confirmation.md) Settling in bulk now holds what is not settled against the newest round.
- [1290](1290-an-honest-list-of-known-issues.md) The README lists the known issues, copied from their headings, and each has a strict expected failure.
- [1291](1291-recorded-failures-that-break-no-promise.md) Verdicts on the recorded failures that break no promise.
- [1300](1300-bug-idle-connections-at-two-ports-stopped-a-follower.md) Idle connections at two ports stopped a follower.
- [1301](1301-bug-a-ledgers-answers-filled-a-members-memory.md) A ledger's answers filled a member's memory.
- [1302](1302-bug-one-refusal-held-a-feed-for-ever.md) One refusal held a feed for ever.
- [1303](1303-bug-epoch-submit-handed-over-to-members-that-could-not-link.md) `epoch submit` handed over to members that could not link.
- [1304](1304-bug-a-member-that-was-down-counted-as-a-link.md) A member that was down counted as a link.
- [1305](1305-bug-epoch-submit-reported-a-failure-of-a-plan-that-was-carried-out.md) `epoch submit` reported a failure of a plan that was carried out.
- [1306](1306-bug-retire-keys-installed-keys-that-had-no-seat.md) `retire-keys` installed keys that had no seat.
- [1307](1307-bug-moving-a-directory-lost-a-batch-that-had-rotted-in-the-other.md) Moving a directory lost a batch that had rotted in the other.
- [1308](1308-bug-a-slow-name-of-the-ethereum-node-stopped-members-catching-up.md) A slow name of the Ethereum node stopped members from catching up.
- [1309](1309-bug-one-stalled-connection-stopped-a-watcher.md) One stalled HTTPS connection stopped a watcher for good.
- [1310](1310-bug-the-s3-client-followed-redirects-and-proxies.md) The S3 client followed redirects and proxies.
- [1311](1311-bug-status-counted-an-abstaining-member-as-ready.md) `status` counted an abstaining member as ready.
- [1312](1312-bug-a-small-payload-limit-looked-like-a-broken-promise.md) A small payload limit looked like a broken promise.
- [1313](1313-bug-a-second-rotation-by-command-needed-a-restart.md) A second rotation by `key_command` needed a restart.
- [1314](1314-bug-a-reload-took-a-damaged-chain.md) A reload took a damaged certificate chain.
- [1320](1320-bug-a-bad-sector-passed-the-gauges-for-a-move.md) Bug: a bad sector passed the gauges for a move.
- [1321](1321-bug-the-ledgers-gauges-showed-an-emptied-directory-as-whole.md) Bug: the ledger's gauges showed an emptied directory as whole.
- [1322](1322-bug-a-refilled-mirror-lacked-the-closing-proofs.md) Bug: a refilled mirror lacked the closing proofs.
- [1323](1323-bug-a-passing-read-error-ended-a-follower.md) Bug: a passing read error ended a follower.
- [1324](1324-bug-a-move-could-still-give-up-a-last-copy.md) Bug: a move could still give up a last copy.
- [1340](1340-bug-a-settled-only-application-served-unsettled-money.md) A settled runner shows a saved state only once it is known to be settled.
- [1341](1341-bug-the-till-refused-payments-after-a-change.md) The checkout's till fetches closing proofs.
- [1342](1342-bug-a-lying-follower-withheld-a-forced-proof.md) The contract is asked after every answer that is not final.
- [1343](1343-bug-payments-had-executed-more-than-was-certified.md) The status takes the greater of two heads as certified.
- [1344](1344-bug-a-ledger-only-fate-needed-the-follower.md) Python and TypeScript ask the contract first.
- [1345](1345-bug-a-typescript-wallet-forced-only-once.md) It now forces again after `inbox_full`.
- [1346](1346-bug-a-market-maker-deleted-anothers-outbox.md) The outbox is locked.
- [1347](1347-bug-on-ethereum-the-market-maker-reported-no-fate.md) It takes a node and a follower of its own.
- [1348](1348-bug-a-moved-ledger-was-never-found.md) Clients ask the members where a silent ledger is.
- [1360](1360-bug-a-lost-closing-proof-was-never-written-again.md) A follower writes an archive's lost closing proofs again from its own.
- [1361](1361-bug-a-wiped-follower-gave-up-history-that-others-had.md) A wiped follower took a refused connection for a lost chunk.
- [1362](1362-bug-an-upgrade-marked-the-bare-mount-point.md) A follower with a log no longer takes an empty directory for its archive.
- [1363](1363-bug-the-scrub-never-asks-leavers.md) Open: an archive is not repaired from members that are leaving.
- [1398](1398-leads-left-by-the-testers-of-the-fixes.md) Leads that the testers of 0.2.0 and its fixes left.
- [1399](1399-what-the-fixes-after-0-2-0-cost.md) What the fixes after 0.2.0 cost without faults.
- [1315](1315-bug-four-floods-ran-out-before-their-test-was-done.md) Four floods ran out before their test was done.
- [1400](1400-bug-a-raised-limit-made-true-payments-look-damaged.md) A signed transaction's size is no longer judged by a committee that may be out of date.
- [1401](1401-bug-a-restarted-wallet-forgot-what-it-had-paid.md) A wallet keeps the closing proofs that its proofs need.
- [1402](1402-bug-on-ethereum-a-wallet-forgot-that-it-had-paid.md) On Ethereum a wallet records which rounds were final, and a merchant's check can ask a node.
- [1403](1403-bug-a-receipt-of-a-later-epoch-did-not-verify.md) A receipt rests on the ledger alone, and needs no closing proofs.
- [1404](1404-bug-one-server-that-was-behind-made-a-true-proof-false.md) A proof of an unknown epoch is false only once a quorum knows of no such epoch.
- [1405](1405-bug-a-wallet-whose-directory-was-missing-paid-again.md) A wallet is made only when asked for. No wallet can tell an old copy from the newest.
- [1406](1406-bug-after-a-minute-of-pay-a-wallet-could-not-force.md) `pay` forces an attempt while that is still possible.
- [1407](1407-bug-four-wrong-turns-in-wallets.md) Four leads on wallets from entry 1398 were real.
- [1408](1408-bug-an-interrupted-command-left-files-that-stopped-its-next-run.md) One function writes every small file that a command makes, whole or not at all.
- [1409](1409-bug-verify-passed-a-closing-proof-as-a-receipt.md) The caller, and not a file's bytes, says what `verify` is to prove.
- [1410](1410-bug-a-lagging-node-brought-back-a-void-slot.md) A forced slot is judged by the block that showed it.
- [1411](1411-bug-check-called-a-stalled-ledger-a-broken-promise.md) `check` judges only after rounds have closed without settling.
- [1412](1412-bug-a-failed-first-start-upgraded-the-store.md) A member checks its ports, certificate and ledger's URL before it changes its store.
- [1413](1413-bug-a-fate-rested-on-a-servers-word.md) Clients search the settled log where the ledger has pruned an id, or only a follower denies it.
- [1414](1414-bug-a-newer-committee-file-made-a-wallet-forget.md) A wallet keeps the committee file that its proofs were checked by.
- [1415](1415-audit-of-the-pinned-committee.md) Every use of the pinned committee, and the clients' tests on a changed network and on Ethereum.
- [1416](1416-audit-of-denials.md) What each denial rests on, and the dropped errors on the way there.
- [1417](1417-audit-of-what-a-reader-may-believe.md) Which fields of each kind of file are proved.
- [1418](1418-two-wrong-answers-that-stay.md) Why an excerpt can omit an entry, and a runner without digests can miss a fork.
- [1419](1419-bug-a-frozen-server-held-a-wallet-past-its-deadline.md) A wallet's search for a raised limit ends once the payload fits, or at the deadline.
- [1420](1420-bug-one-servers-refusal-steered-a-payment.md) Three ways in which one server's refusal ended, delayed or mislabelled a payment.
- [1421](1421-bug-on-ethereum-a-wallet-forced-with-a-short-life.md) On Ethereum a wallet forces with the greatest lifetime.
- [1450](1450-bug-an-archive-that-hung-hid-every-other-source.md) An archive that hung hid every other source.
- [1451](1451-bug-the-named-follower-never-repaired-a-batch.md) The named follower never repaired a damaged batch.
- [1452](1452-bug-a-follower-never-asked-leavers.md) A follower never repaired its archive from members that were leaving.
- [1453](1453-bug-a-follower-never-repaired-a-stored-round.md) A follower never repaired a stored round.
- [1454](1454-bug-the-named-follower-never-found-a-committee-that-it-missed.md) The named follower never found a committee whose change it missed.
- [1455](1455-bug-a-wiped-member-needed-the-ledger-once-the-founders-had-left.md) Once the founders had left, a wiped member needed the ledger.
- [1456](1456-bug-a-follower-one-batch-behind-gave-no-forced-proof.md) A follower one batch behind a silent committee gave no forced proof.
- [1457](1457-bug-a-short-outage-made-a-wiped-follower-drop-its-history.md) A short outage of an archive made a wiped follower drop its history.
- [1458](1458-bug-nodes-waited-for-history-in-silence.md) Nodes waited for history in silence.
- [1459](1459-bug-members-and-clients-needed-a-rounds-events.md) Members and clients could not get a round whose events their node had dropped.
- [1460](1460-bug-a-rival-closing-proof-stopped-a-follower-until-a-restart.md) A rival closing proof stopped a follower until it was restarted.
- [1461](1461-bug-a-dead-archive-filled-every-members-disk.md) A dead archive filled every member's disk.
- [1462](1462-bug-a-member-cut-off-from-the-ledger-ignored-its-retention.md) A member that alone could not reach the ledger ignored its retention.
- [1500](1500-bug-after-a-spike-a-watcher-offered-what-it-could-not-pay.md) After a spike, a watcher offered what it could not pay.
- [1501](1501-bug-a-post-at-the-fee-limit-could-not-raise-its-tip.md) A post at the fee limit could not raise its tip.
- [1502](1502-bug-a-restarted-watcher-did-not-outbid-its-own-post.md) A restarted watcher did not outbid its own post.
- [1503](1503-bug-a-watcher-pruned-the-batch-that-its-next-post-needed.md) A watcher pruned the batch that its next post needed.
- [1504](1504-bug-steady-forcing-delayed-settlement.md) Steady forcing delayed settlement.
- [1505](1505-bug-a-rate-limit-kept-a-long-round-from-being-read.md) A rate limit kept a long round from being read.
- [1506](1506-bug-late-finality-made-every-round-unverifiable.md) Late finality made every round unverifiable.
- [1507](1507-bug-a-watcher-whose-node-had-lied-never-posted-again.md) A watcher whose node had lied never posted again.
- [1508](1508-bug-deploy-succeeded-before-finality.md) `deploy` succeeded before finality.
- [1509](1509-bug-force-said-expired-by-a-block-that-was-not-final.md) `force` said `expired` by a block that was not final.
- [1510](1510-bug-force-closed-its-round-too-late.md) `force --wait` closed its round too late.
- [1511](1511-bug-forcing-refused-a-lifetime-that-a-plan-had-allowed.md) Forcing refused a lifetime that a plan had allowed.
- [1512](1512-the-lost-event-was-anvils.md) The event that every node lacked was lost by anvil.
- [1513](1513-bug-commands-gave-up-on-a-follower-that-was-catching-up.md) Commands gave up on a follower that was catching up.
- [1514](1514-bug-everyone-could-read-a-members-ethereum-url.md) Every user could read a member's Ethereum URL.
- [1515](1515-one-proxy-for-a-providers-faults.md) One proxy for a provider's faults.
- [1516](1516-verdicts-on-ethereums-limits-and-leads.md) Verdicts on Ethereum's limits and leads.
- [1550](1550-bug-a-clock-chose-between-rival-drafts.md) Rival drafts rank by a start number that a quorum has synced, and no longer by the wall clock.
- [1551](1551-bug-an-interrupted-copy-took-the-place-of-a-last-copy.md) A start knows a copy from its original by inode and time of birth, and guards last copies after any move.
- [1552](1552-bug-one-rotten-header-stopped-the-ledger.md) A header that is intact in neither file comes back from its batch, or its digest from the next header.
- [1553](1553-bug-five-gaps-in-drafts-and-catching-up.md) Five leads about drafts and catching up were bugs, and two break no promise.
- [1554](1554-bug-an-old-copy-gave-a-slot-twice-on-the-same-machine.md) A run note outside both directories stops an old copy with no witness, and what no design can do beyond that.
- [1555](1555-bug-a-ledger-that-kept-restarting-closed-no-round.md) The waits for witnesses of several starts add up, by the run note.
- [1556](1556-bug-expired-was-said-early.md) Members say `expired` only by their own clocks, and the ledger only if a second clock agrees.
- [1557](1557-bug-time-alone-confirmed-a-wrong-clock.md) A clock that is ahead dates rounds only as far as a batch or a sender confirms.
- [1558](1558-bug-joiners-vouched-for-an-old-copy.md) A catch-up hears the leavers before it takes a change of committee that never settled.
- [1559](1559-bug-posting-believed-what-it-had-not-verified.md) Striped posting goes by stored batches, takes over lost and false assignments, and forgets judgements.
- [1560](1560-small-probes-filled-the-link.md) Posts that begin small fixed a very narrow link, and broke an ordinary one, so they were removed.
- [1561](1561-bug-an-unreadable-file-stopped-every-start.md) Members with mirrors, and the ledger, replace a file that one disk cannot read.
- [1562](1562-bug-a-backlog-larger-than-the-disk-never-settled.md) The ledger prunes by the settled log's time, and deletes an old store that the other has pruned.
- [1563](1563-bug-one-ipv6-site-could-deny-forcing.md) Connections and the inbox are shared by site and by provider too, and three verdicts.
- [1564](1564-bug-four-faults-of-the-run-note.md) The run note stopped true directories in two ways, and missed a first round and a jump.
- [1600](1600-bug-one-member-informed-old-disks.md) Only a whole quorum informs a member that starts, so one Byzantine or stale member no longer lets old disks fork.
- [1601](1601-bug-a-slow-clock-made-old-blocks-look-new.md) An Ethereum node informs a member only if it keeps the pace of the chain, and a batch in standby informs nobody.
- [1602](1602-bug-a-paused-member-denied-from-its-old-log.md) `not_found` and `/readyz` wait for a question to a quorum that was asked after the request came.
- [1603](1603-bug-a-member-that-was-behind-judged-by-old-limits.md) A member that may have missed a change of committee says why it is behind, and not `oversized`.
- [1604](1604-bug-an-ordered-transaction-followed-a-mistyped-id.md) A member refuses an ordered transaction whose predecessor only resembles a certified id. The rule for batches is unchanged.
- [1605](1605-bug-voters-took-a-plan-whose-joiners-could-not-sign.md) A closing block gets no vote unless a quorum of the next committee accepted it with their safety states.
- [1606](1606-bug-nothing-checked-a-plans-ledger-url.md) `epoch sign` and `epoch submit` call the ledger at the URL to which a plan moves it.
- [1607](1607-bug-a-spare-with-a-full-disk-said-standby.md) A spare that is short of disk says `disk_full`, and accepts no plan.
- [1608](1608-bug-a-key-command-that-hung-froze-a-member.md) A member stands by while it reads its keys again, and ends a command that hangs.
- [1609](1609-bug-a-quorum-of-old-disks-stopped-in-silence.md) No rule can safely bring back a quorum of old disks. Members now say that waiting will not help.
- [1610](1610-leads-about-members.md) Verdicts on the leads about members: retired keys are not offered as new, and a pruner that is overtaken begins again.
- [1611](1611-bug-a-quorum-hid-a-fork-behind-vouchers.md) Two headers of one height name their signers under any lifetime, with no history kept.
- [1612](1612-bug-honest-members-banned-each-other-after-two-closing-proofs.md) A certificate of another branch is reported as a fork, and its sender is not banned.
- [1613](1613-bug-a-change-of-committee-ended-the-doubt-of-a-jump.md) A member takes its doubt of a jump of its clock into the next epoch.
- [1614](1614-bug-a-first-start-used-up-the-handover.md) A member's first start no longer counts against the limit on handovers.
- [1615](1615-bug-a-joiner-was-slow-to-learn-of-the-close.md) A joiner that holds a plan asks for the closing proof after 300 ms of silence.
- [1616](1616-bug-probes-for-pruned-batches-waited-for-a-timeout.md) A search passes over a probe once f+1 working peers say that they lack it.
- [1617](1617-bug-positions-in-two-epochs-made-no-evidence.md) One transaction's positions in two epochs now make a file that all three verifiers accept.
- [1618](1618-bug-members-had-no-second-opinion-on-a-jump.md) The stand-in's clock begins a member's doubt at a start, and ends one that it confirms.
- [1619](1619-what-stays-open-for-members-and-evidence.md) Which open bugs of members and evidence have no fix, and which have one that is not built.
- [1650](1650-bug-one-busy-address-shut-out-larger-transactions.md) One busy address shut out the larger transactions of others.
- [1651](1651-bug-a-client-below-its-rate-was-refused.md) A client below its rate was refused.
- [1652](1652-bug-a-half-closed-request-was-never-answered.md) A half-closed request was sequenced and never answered.
- [1653](1653-bug-a-repeat-was-refused-as-overloaded.md) A repeat of a confirmed transaction was refused as overloaded.
- [1654](1654-bug-a-client-drowned-in-its-own-copies.md) A client drowned in its own copies.
- [1655](1655-bug-a-python-feed-gave-up.md) A Python feed gave up where the others wait.
- [1656](1656-bug-an-outage-crashed-the-market-maker.md) An outage crashed the market maker.
- [1657](1657-bug-a-busy-stream-with-a-short-lifetime-broke.md) A busy stream with a short lifetime broke.
- [1658](1658-bug-an-alert-paged-on-a-healthy-network.md) An alert paged on a healthy network.
- [1659](1659-bug-padding-froze-or-held-a-feed.md) Padding froze or held a feed.
- [1660](1660-bug-dial-took-a-member-that-does-not-exist.md) `dial` took a member that does not exist, with no word.
- [1661](1661-bug-a-member-with-a-key-command-could-not-join-again.md) A member with a `key_command` could not join again.
- [1662](1662-bug-dropped-log-lines-were-not-counted.md) Dropped log lines were not counted.
- [1700](1700-bug-any-404-counted-as-a-missing-object.md) Any 404 counted as a missing object.
- [1701](1701-bug-one-lost-object-hid-intact-ones.md) One lost object hid the positions of intact ones.
- [1702](1702-bug-a-wiped-follower-made-an-unmounted-archive-anew.md) A wiped follower made an unmounted archive anew.
- [1703](1703-bug-verify-passed-a-copy-that-was-cut-short.md) `archive verify` passed a copy that was cut short.
- [1704](1704-bug-verify-missed-a-gap-beyond-an-old-head.md) `archive verify` missed a gap beyond an old head.
- [1705](1705-bug-a-symbolic-link-made-two-copies-of-one-archive.md) A symbolic link made two copies of one archive.
- [1706](1706-bug-a-dead-mount-blocked-a-start.md) A dead mount under an archive blocked a start.
- [1707](1707-bug-deleted-alarms-and-held-proofs-stayed-deleted.md) Deleted alarms and held proofs stayed deleted.
- [1708](1708-bug-a-bucket-with-object-lock-took-no-write.md) A bucket with Object Lock took no write.
- [1709](1709-bug-a-cold-closing-proof-stopped-all-archiving.md) A cold closing proof stopped all archiving.
- [1710](1710-bug-a-bad-sector-in-an-archive-was-never-repaired.md) A bad sector in an archive was never repaired.
- [1711](1711-bug-damage-to-a-pruned-batch-stopped-pruning.md) Damage to a pruned batch stopped pruning after a restart.
- [1712](1712-bug-a-round-lost-with-a-chunk-stopped-pruning.md) A round that was lost with a chunk stopped pruning.
- [1713](1713-bug-a-restore-took-a-forks-losing-side.md) A restore took a fork's losing side.
- [1714](1714-bug-one-lost-head-stopped-a-restore.md) One lost head stopped a restore.
- [1715](1715-bug-one-old-chunk-stopped-every-restore.md) One old chunk stopped every restore.
- [1716](1716-bug-a-restore-refused-a-backup-of-a-running-ledger.md) A restore refused a backup of a running ledger.
- [1717](1717-bug-the-chunk-that-held-up-pruning-waited-for-the-scrub.md) The chunk that held up pruning waited for the scrub.
- [1718](1718-bug-no-alert-covered-a-watchers-archive.md) No alert covered a watcher's archive.
- [1719](1719-bug-an-archive-of-what-is-settled-was-called-behind.md) An archive of what is settled was called behind.
- [1720](1720-what-these-fixes-to-archives-left-open.md) What these fixes to archives left open.
- [1740](1740-a-second-review-of-what-we-called-impossible.md) Eight claims that no fix is possible each leave one to try, and the others hold.
- [1741](1741-five-groups-of-eased-tests.md) Most eased tests are as strict as they were, two assertions are back, and two tests stay narrower.
- [1422](1422-bug-a-forged-log-could-fill-a-clients-memory.md) A search of the log proves its batches each time its finds double.
- [1423](1423-audit-of-bounds.md) The bound on every port, task set, queue and map, and the ten that had none.
- [1470](1470-bug-an-outage-of-the-ledgers-archive-looked-like-a-loss.md) An outage of the ledger's archive made a wiped follower give up history.
- [1471](1471-bug-a-torn-backup-became-ready-without-its-absorbed-rounds.md) A torn backup became ready without rounds that its batches had absorbed.
- [1472](1472-bug-a-search-that-gave-up-said-pruned.md) A search of an archive that gave up said `pruned`.
- [1473](1473-open-bugs-of-history-get-tests.md) Open bugs of history and of false closing proofs get tests.
- [1520](1520-bug-an-indexing-node-stopped-a-watcher-whose-post-it-had-dropped.md) An indexing node stopped a watcher whose post it had dropped.
- [1521](1521-bug-a-reorganisation-left-force-behind-a-gap-of-nonces.md) A reorganisation left `force --wait` behind a gap of nonces.
- [1522](1522-bug-after-a-reorganisation-deploy-hid-every-refusal.md) After a reorganisation, `deploy` hid every refusal.
- [1523](1523-bug-a-dead-verdict-needed-old-events.md) On Ethereum, "dead" needed old events at the client's node.
- [1524](1524-bug-deploy-could-succeed-by-an-abandoned-fork.md) `deploy` could succeed by an abandoned fork.
- [1525](1525-bug-a-truncated-search-kept-a-round-from-being-read.md) A truncated search kept a round from being read.
- [1565](1565-bug-rebuilt-indexes-forgot-a-void.md) Rebuilt indexes forgot a void after pruning, so the ledger now saves such ids.
- [1566](1566-bug-a-copy-with-zeros-replaced-a-last-copy.md) A copied directory with zeros in an old file replaced a last copy, so a move now reads all of it.
- [1567](1567-bug-an-archive-led-an-old-copy-past-the-leavers.md) An archive led an old copy past the leavers; and what a second reading of the ledger's fixes found.
- [1663](1663-bug-tests-of-pruning-were-one-batch-short.md) The follower's tests of pruning were one batch short.
- [1798](1798-leads-left-by-the-later-testers.md) Leads that the testers of the fixes from 1400 on left.
- [1799](1799-what-the-later-fixes-cost.md) What the fixes from 1400 on cost without faults.
- [1800](1800-bug-the-run-note-died-with-a-boot.md) The run note died with a boot.
- [1801](1801-bug-an-old-copy-signed-a-noted-round-again.md) An old copy signed a round again that its run note knew of.
- [1802](1802-bug-an-old-run-note-lost-a-receipt.md) An old run note lost a receipt.
- [1803](1803-bug-an-unsigned-answer-erased-members-backups.md) An unsigned answer erased members' backups.
- [1804](1804-bug-a-move-at-the-upgrade-gave-up-a-last-copy.md) A move together with the upgrade gave up a last copy.
- [1805](1805-bug-a-torn-backup-never-caught-up.md) A torn backup never caught up.
- [1806](1806-bug-a-restore-kept-a-forks-losing-side.md) A restore kept a fork's losing side.
- [1807](1807-bug-a-restore-refused-a-backup-across-a-change.md) A restore refused a backup that was copied across a change of committee.
- [1808](1808-bug-a-damaged-round-was-never-repaired.md) A backup's damaged round was never repaired.
- [1809](1809-bug-an-old-copy-judged-by-an-old-limit.md) An old copy called a settled payment `oversized`.
- [1810](1810-bug-a-restarted-ledger-never-pruned-again.md) A restarted ledger never pruned again.
- [1811](1811-bug-the-ids-of-a-repaired-batch-stayed-in-memory.md) The ids of a repaired batch stayed in memory.
- [1812](1812-what-stays-open-in-the-ledger.md) What stays open in the ledger.
- [1813](1813-bug-a-restore-waited-for-a-hung-archive.md) A restore waited for a hung archive at each round.
- [1840](1840-bug-retired-keys-could-push-a-false-closing-proof.md) Retired keys could push a false closing proof to a wiped node.
- [1841](1841-bug-an-empty-archive-counted-as-lacking-everything.md) An empty archive counted as lacking everything, and a new one as broken.
- [1842](1842-bug-a-round-amid-lost-ones-counted-as-pruned.md) An intact round amid hundreds of lost ones counted as pruned.
- [1843](1843-bug-verify-to-missed-rounds-beyond-an-old-head.md) `verify --to` missed rounds beyond an old `head`.
- [1844](1844-bug-one-blocks-events-could-fill-every-search.md) One block's events could fill every truncated search.
- [1845](1845-bug-a-new-follower-could-not-use-an-archive-without-its-first-chunk.md) A new follower could not use an archive without its first chunk.
- [1846](1846-bug-an-unusable-archive-stopped-a-followers-restart.md) An archive's directory that could not be used stopped a follower's restart.
- [1847](1847-bug-partial-rounds-stayed-partial-after-a-repair.md) Partial rounds stayed partial after a repair.
- [1848](1848-bug-a-follower-called-bulk-submission-an-unknown-path.md) A follower called bulk submission an unknown path.
- [1849](1849-what-stays-open-for-history.md) What stays open for history.
- [1850](1850-bug-offers-that-had-to-be-settled-stopped-settlement.md) Offers that had to be settled stopped settlement.
- [1851](1851-bug-a-late-mount-stranded-a-wiped-follower.md) A late mount stranded a wiped follower.
- [1880](1880-bug-an-old-copy-of-a-wallet-paid-again.md) An old copy of a wallet paid a key again.
- [1881](1881-bug-a-later-committee-file-could-not-finish-a-payment.md) A later committee file could not finish an earlier payment.
- [1882](1882-bug-a-runner-without-digests-missed-a-fork.md) A runner that saved no digests could miss a fork.
- [1883](1883-bug-a-search-of-the-log-never-ended.md) A search of the log could fail until a restart, or never end.
- [1884](1884-bug-two-more-uses-of-the-pinned-limits.md) Two more uses of the pinned committee's limits.
- [1885](1885-bug-retired-keys-fooled-an-online-till.md) Retired keys fooled an online till that had an old file.
- [1886](1886-bug-a-silent-call-to-submit-was-kept.md) Python and TypeScript kept a call to `Submit` that had fallen silent.
- [1887](1887-bug-a-forked-python-worker-aborted.md) A forked Python worker aborted.
- [1888](1888-a-complete-feed-of-chosen-senders-is-the-whole-feed.md) A complete feed of chosen senders is the whole feed.
- [1889](1889-an-expired-attempt-still-cannot-be-forced.md) An attempt that expired while its wallet was down still cannot be forced.
- [1890](1890-bug-a-till-with-a-timeout-took-nothing.md) A till with a timeout took no payment while the ledger was silent.
- [1891](1891-bug-a-busy-senders-copy-overran-its-deadline.md) The copy of a busy sender's wallet overran its deadline.
- [1892](1892-bug-a-backup-of-hard-links-paid-again.md) A backup of hard links paid a key again.
- [1893](1893-bug-one-sender-hid-a-snapshot-from-another.md) One sender hid a snapshot from another.
- [1894](1894-bug-a-second-sender-searched-too-little.md) The second sender of a restored wallet searched too little.
- [1895](1895-bug-a-shorter-lifetime-ended-a-search-early.md) A shorter lifetime ended a copy's search early.
- [1896](1896-bug-an-unknown-payment-had-no-transaction.md) In Python, an unknown payment had no transaction.
- [1897](1897-bug-two-copies-that-still-pay-again.md) Two kinds of copy still pay a key again.
- [1920](1920-bug-a-paused-member-said-expired.md) A paused member said `expired` of what had been forced.
- [1921](1921-bug-bench-excused-a-window-with-f-members-down.md) `bench` excused a window in which only f members were down.
- [1922](1922-bug-a-slow-ledger-clock-put-log-time-back.md) A slow clock at the ledger put log time back.
- [1923](1923-bug-a-restarted-ledger-confirmed-a-clock-jump.md) A restarted ledger confirmed a short jump of a shared clock.
- [1924](1924-bug-members-that-rejoin-kept-the-quorum-waiting.md) Members that rejoined kept the quorum waiting.
- [1925](1925-bug-skipped-views-each-cost-a-deadline.md) The views that a failed handover skipped each cost a deadline.
- [1926](1926-bug-a-member-took-its-own-queue-for-distance.md) A member took its own queue for distance.
- [1927](1927-bug-a-far-quorum-made-a-lane-look-late.md) A far quorum made a lane look late.
- [1928](1928-bug-a-very-distant-member-never-rejoined.md) A member 1.5 s away never rejoined.
- [1929](1929-three-attempts-on-narrow-links.md) Three attempts on narrow links.
- [1930](1930-bug-restarted-joiners-waited-for-the-ledger.md) Joiners that had restarted waited for a dead ledger.
- [1950](1950-a-bound-is-the-only-way-to-make-a-task-set.md) A bound is the only way to make a set of tasks.
- [1951](1951-bug-a-connection-was-charged-nothing.md) A connection was charged nothing.
- [1952](1952-bug-a-surplus-connection-was-closed-unanswered.md) A surplus connection was closed unanswered.
- [1953](1953-bug-scattered-repeats-were-not-answered.md) Repeats that were scattered over old batches got no answer.
- [1954](1954-bug-an-overload-slowed-a-light-client.md) An overload slowed a light client.
- [1955](1955-bug-a-burst-was-accepted-and-then-late.md) A burst was accepted, and then confirmed late.
- [1956](1956-three-bounds-that-stay-open.md) Three bounds that stay open.
- [1980](1980-bug-leavers-went-before-the-archive.md) With the stand-in, leavers went before their archives had their log.
- [1981](1981-bug-retire-keys-left-the-secret-behind-a-link.md) `retire-keys` left the old secret behind a link.
- [1982](1982-bug-setup-join-ignored-flags.md) `setup join` ignored flags if `member.toml` existed.
- [1983](1983-bug-setup-join-refused-a-mount-point.md) `setup join` refused a mount point.
- [1984](1984-bug-successors-waited-to-post-to-a-restored-ledger.md) Members with later keys waited 40 s to post to a restored ledger.
- [1985](1985-bug-forcing-a-settled-transaction-said-expired.md) On Ethereum, forcing a settled transaction said `expired`.
- [1986](1986-bug-no-advice-for-a-plan-with-no-founder-and-no-ledger.md) With no founder and no ledger, nothing said how to change the committee.
- [1987](1987-bug-a-torn-copy-discarded-the-run-note.md) A torn copy discarded the run note.
- [1988](1988-bug-a-repaired-header-diverged.md) A repaired header diverged from its intact copy.
- [1989](1989-bug-a-deleted-run-note-was-not-noticed.md) A deleted run note was not noticed.
- [2000](2000-bug-one-false-height-ended-posting.md) One false height ended a member's posting for good.
- [2001](2001-bug-a-silent-call-to-the-ledger-was-kept.md) A silent call to the ledger was kept for ever.
- [2002](2002-bug-a-test-damaged-the-only-current-safety-file.md) A test damaged the only current safety file.
- [2003](2003-the-fault-player-draws-features-together.md) The fault player draws features together.
- [2010](2010-verdicts-on-what-the-manuals-conceded.md) Verdicts on what the manuals of 0.2.0 conceded.
- [2098](2098-leads-and-a-review-of-the-fixes-from-1800-on.md) Leads, and a review of the fixes from 1800 on.
- [2099](2099-what-the-fixes-from-1800-on-cost.md) What the fixes from 1800 on cost.
- [2100](2100-bug-a-torn-backup-beyond-the-archive-did-not-start.md) A torn backup beyond the archive did not start.
- [2101](2101-bug-the-ledger-blamed-its-current-directory.md) The ledger blamed its current directory.
- [2102](2102-bug-the-ledger-signed-without-its-run-note.md) The ledger signed without its run note.
- [2103](2103-bug-the-reserve-did-not-grow-with-the-committee.md) The members' reserve did not grow with the committee.
- [2104](2104-bug-a-sender-confirmed-a-jump-that-a-quorum-denied.md) A sender confirmed a jump of the clock that a quorum denied.
- [2105](2105-bug-a-restore-fails-on-lost-headers-without-their-tree.md) A restore fails on lost headers without their tree.
- [2120](2120-bug-a-wiped-member-skipped-what-its-archives-lacked.md) With the stand-in, a wiped member skipped what its archives lacked.
- [2121](2121-bug-nodes-pruned-by-an-archive-under-a-mount-point.md) Nodes pruned by an archive under a mount point.
- [2122](2122-bug-a-restarted-member-stopped-pruning.md) A restarted member stopped pruning.
- [2123](2123-bug-a-missing-read-archive-stopped-a-wiped-follower.md) A missing `--read-archive` stopped a wiped follower.
- [2124](2124-bug-verify-did-not-list-the-missing-last-rounds.md) `archive verify --to` did not list the missing last rounds.
- [2125](2125-bug-skipping-history-needed-the-ledger.md) An archive without its first chunk started no follower while the ledger was down.
- [2140](2140-bug-an-ordered-transaction-followed-a-mistyped-id-in-flight.md) An ordered transaction followed a mistyped id of one in flight.
- [2481](2481-bug-signed-order-compared-a-part-of-each-id.md) Signed order compared only a part of each id.
- [2141](2141-bug-a-change-went-to-joiners-that-waited-for-the-ledger.md) A change went to joiners that had to wait for the ledger.
- [2142](2142-bug-a-leaver-said-that-it-was-shutting-down.md) A leaver said that it was shutting down.
- [2143](2143-bug-a-disputed-clock-had-no-name.md) A member whose clock the ledger disputed gave no reason.
- [2144](2144-bug-two-moves-stopped-settlement-on-ethereum.md) Two kinds of move stopped settlement on Ethereum.
- [2145](2145-bug-posting-paused-on-an-idle-link.md) Posting stayed paused on an idle link.
- [2146](2146-waiting-for-an-idle-link-posted-nothing.md) Waiting for an idle link posted nothing.
- [2180](2180-bug-a-slow-clock-ended-a-copys-search-early.md) A slow clock ended a copy's search early.
- [2181](2181-bug-a-copy-did-not-know-a-raised-lifetime.md) A copy did not know a raised lifetime.
- [2182](2182-bug-a-damaged-found-file-paid-again.md) A damaged `found` file paid again.
- [2183](2183-bug-a-payment-without-a-search-hid-the-gap.md) A payment without a search hid what a copy lacked.
- [2184](2184-bug-a-mark-without-its-time-was-a-new-wallet.md) A mark without its time was a new wallet.
- [2185](2185-bug-the-placeholder-of-a-paid-key-was-dead.md) The placeholder of a paid key was dead.
- [2186](2186-bug-a-rust-wallet-signed-beyond-the-greatest-lifetime.md) A Rust wallet signed beyond the greatest lifetime.
- [2187](2187-bug-a-follower-could-withhold-a-forced-proof.md) A follower could withhold a forced proof from Python and TypeScript.
- [2188](2188-bug-a-worker-aborted-if-grpc-was-imported-first.md) A forked worker aborted if `grpc` was imported first.
- [2189](2189-bug-a-mark-dated-ahead-hid-the-gap.md) A mark that was dated ahead hid what a copy lacked.
- [2190](2190-bug-a-large-copy-overran-its-deadline.md) A large copy overran its deadline.
- [2191](2191-bug-a-kept-search-remembered-a-void-slot.md) A kept search remembered a void slot.
- [2192](2192-bug-forcing-again-gave-a-void-slot-or-expired.md) On Ethereum, forcing again gave a void slot or `expired`.
- [2193](2193-bug-two-more-copies-that-pay-again.md) Two more kinds of copy pay a key again.
- [2160](2160-three-eased-fault-tests-are-strict-again.md) Three eased fault tests are strict again.
- [2161](2161-the-combined-runs-reach-two-more-bugs.md) The combined runs reach two more bugs of 0.2.0.
- [2200](2200-bug-a-python-client-hung-as-it-closed.md) A Python client hung as it closed.
- [2201](2201-bug-in-a-restored-wallet-another-sender-paid-again.md) In a restored wallet, another sender paid a key again or cancelled it.
- [2202](2202-bug-a-finished-attempt-hid-what-a-copy-lacked.md) An attempt that a copy finished hid what it lacked.
- [2203](2203-bug-damage-to-identity-or-copy-paid-again.md) Damage to `identity` or to a `copy` file made a wallet pay again.
- [2204](2204-bug-a-standby-that-has-searched-pays-again.md) A standby wallet that has searched pays a key again.
- [2205](2205-bug-a-wallet-that-a-fast-clock-made-searched-too-late.md) A wallet that a fast clock made searched too late.
- [2206](2206-bug-a-fast-clock-blocked-a-copy.md) A fast clock at a copy's first call blocked it for hours.
- [2207](2207-bug-racing-calls-lengthened-every-later-search.md) Calls that raced for a removed tally lengthened every later search.
- [2208](2208-a-review-of-a-mark-that-is-made-again.md) A review of a mark that is made again.
- [2209](2209-bug-a-second-restore-brought-back-a-cancellation.md) A second restore brings back a cancellation.
- [2220](2220-bug-a-wiped-member-refused-the-true-archive.md) A wiped member refused the true archive.
- [2221](2221-bug-a-restart-made-a-stray-chunk-the-operators-word.md) A restart made a stray chunk the operator's word.
- [2222](2222-bug-a-wiped-watcher-said-pruned-of-archived-batches.md) A wiped watcher said `pruned` of archived batches.
- [2223](2223-bug-a-follower-said-internal-of-settled-transactions.md) A follower said `internal` of settled transactions.
- [2224](2224-bug-all-members-pruned-what-a-store-showed-once.md) All members pruned a chunk that a store showed once.
- [2225](2225-bug-two-halves-of-a-chunk-were-not-put-together.md) Two halves of a chunk were not put together.
- [2226](2226-two-leads-about-empty-logs.md) Two leads about empty logs.
- [2240](2240-bug-replacing-both-directories-lost-unplaced-transactions.md) Replacing both directories in turn lost a backup's last transactions.
- [2241](2241-bug-a-retired-directory-signed-again.md) A retired directory signed again once the run note was lost.
- [2242](2242-bug-an-old-note-passed-for-the-current-one.md) An old run note that was put back passed for the current one.
- [2243](2243-bug-a-hard-link-to-the-note-stopped-the-start.md) A hard link to the run note stopped the start.
- [2244](2244-bug-a-restore-discarded-signed-rounds.md) A restore discarded signed rounds, and signed them again.
- [2245](2245-bug-a-member-blamed-a-clock-that-was-right.md) A member blamed a clock that was right.
- [2246](2246-bug-an-emptied-store-was-reported-as-damaged.md) A store that the ledger had emptied was reported as damaged.
- [2247](2247-bug-a-restore-failed-on-lost-headers-without-their-tree.md) A restore failed on lost headers without their tree.
- [2248](2248-bug-a-burst-made-a-member-forget-a-predecessor.md) A burst made a member forget a predecessor in its own queue.
- [2249](2249-bug-an-expired-repeat-is-refused-as-overloaded.md) An expired repeat is refused as overloaded.
- [2250](2250-bug-a-restore-dropped-receipts-while-batches-awaited-repair.md) A restore dropped forced transactions while batches awaited repair.
- [2260](2260-bug-a-test-outwaited-the-archivers-backoff.md) A test's deadline depended on how far the archiver had backed off.
- [2261](2261-bug-signing-failed-during-a-short-stall.md) A joiner could not sign during a stall of three seconds.
- [2280](2280-bug-a-starved-flooder-failed-its-test.md) A starved flooder failed its test.
- [2281](2281-bug-a-slow-follower-lost-to-the-contract.md) A slow follower always lost to the contract.
- [2282](2282-bug-a-limit-on-ranges-was-waited-out.md) A provider's limit on ranges was waited out.
- [2283](2283-bug-forcing-again-gave-a-void-slot-without-the-follower.md) Without the follower, forcing again still gave a void slot.
- [2284](2284-bug-old-looks-confirmed-chunks-behind-a-missing-one.md) Old looks confirmed the chunks behind a missing one.
- [2285](2285-bug-a-start-that-signed-nothing-hid-a-lost-note.md) A start that signed nothing hid a lost note.
- [2290](2290-leads-and-a-review-of-the-fixes-from-2100-on.md) Leads, and a review of the fixes from 2100 on.
- [2300](2300-bug-a-plan-that-some-could-not-check-deposed-leaders.md) A plan that over f members could not check deposed every other leader.
- [2301](2301-bug-an-upgrade-made-joiners-wait-for-the-ledger.md) An upgrade made joiners wait for a dead ledger.
- [2320](2320-bug-tills-from-one-image-took-each-others-payments.md) Tills from one image took each other's payments.
- [2286](2286-bug-a-dropped-plan-came-back.md) A dropped plan came back, and blocked the next.
- [2287](2287-bug-a-backup-without-keys-counts-as-unused.md) A backup without keys counts as unused.
- [2299](2299-what-all-the-fixes-cost.md) What all the fixes cost.
- [2288](2288-bug-checks-on-other-cores-shared-their-seats.md) Checks on different cores shared their seats.
- [2289](2289-bug-a-follower-that-was-killed-at-its-first-start-never-archived.md) A follower that was killed at its first start never archived.
- [2298](2298-the-last-check-of-a-record.md) The last check of a record against the promises.
- [2330](2330-bug-a-wiped-member-said-no-seat.md) A wiped member that had a seat said `no_seat`.
- [2331](2331-bug-restarts-in-a-brief-jump-took-log-time-along.md) Without the ledger's clock, restarts in a brief jump took log time along.
- [2340](2340-bug-a-restore-pruned-by-an-archive-under-a-mount-point.md) A restore pruned by an archive under a mount point.
- [2341](2341-bug-a-restore-forgot-its-commit-point.md) A restore forgot its commit point, and signed rounds again.
- [2342](2342-bug-a-missing-ethereum-node-was-called-a-false-proof.md) A missing Ethereum node was called a false proof.
- [2350](2350-bug-a-kill-before-the-first-record-stopped-archiving.md) A follower that was killed before it had looked at its archive never archived.
- [2351](2351-bug-two-tests-failed-by-chance.md) Two kinds of test failed by chance.
- [2360](2360-bug-inclusion-denied-a-settled-transaction-that-was-also-forced.md) `inclusion` denied a settled transaction that was also forced.
- [2361](2361-bug-typescript-did-not-wait-out-http-429.md) TypeScript did not wait out HTTP 429 with another JSON-RPC code.
- [2362](2362-bug-a-gateways-refusal-of-a-wide-search-withheld-a-forced-proof.md) A gateway's refusal of a wide search withheld a forced proof.
- [2363](2363-bug-each-attempt-began-its-search-of-events-anew.md) Each attempt began its search of events anew.
- [2380](2380-bug-a-follower-pruned-on-old-looks.md) A follower pruned on old looks.
- [2381](2381-bug-nodes-pruned-the-chunks-before-a-missing-one.md) Nodes pruned the chunks before a missing one on old looks.
- [2364](2364-bug-a-gateways-503-was-not-waited-out.md) A gateway's 503 was not waited out.
- [2370](2370-bug-receipt-called-a-settled-forced-transaction-not-settled.md) `receipt` called a settled forced transaction "not settled".
- [2371](2371-bug-forcing-said-expired-when-nobody-could-be-asked.md) Forcing said `expired` when nobody could be asked.
- [2372](2372-bug-verify-took-a-file-that-names-another-contract.md) `verify` took a committee file that names another contract.
- [2390](2390-a-wider-check-of-a-record.md) A wider check of a record, and leads.
- [2391](2391-bug-a-test-depended-on-where-a-deadline-fell.md) A test depended on where a deadline fell.
- [2393](2393-more-entries-than-confirmations.md) Not a bug: the log's extra entries under overload were confirmed resubmissions.
- [2394](2394-bug-evidence-above-a-closing-header.md) Evidence against a pre-confirmation above a closing header did not verify.
- [2395](2395-bug-wrong-arguments-and-waits.md) One wrong argument stalled other callers, and two waits gave up.
- [2403](2403-bug-a-backlog-expired-on-the-way.md) Under overload, the lanes carried transactions that expired on the way.
- [2941](2941-an-abandoned-ledger-key.md) A ledger key that was appointed and then abandoned made genuine receipts and archives look forged.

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
