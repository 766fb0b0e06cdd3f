# Bugs

One entry for each: how it showed, its cause, the fix, what that cost, and the test. Reviews of the fixes are here too. [The index](README.md) has the decisions.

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
- [3060](3060-bug-a-later-key-made-true-proofs-false.md) Bug: a later key of the ledger made true proofs false.
- [3200](3200-bug-a-void-slot-beyond-the-batch.md) One message from one member aborted every honest member.
- [3201](3201-bug-an-unchecked-signature-passed-for-a-retired-one.md) One call with no key aborted the ledger.
- [3202](3202-bug-retired-keys-halted-every-member.md) Retired keys halted every member for good.
- [3203](3203-bug-nodes-believed-a-retired-key-at-the-ledgers-url.md) Nodes and clients believed a retired key at the ledger's URL.
- [3204](3204-bug-the-online-check-took-a-retired-keys-forgery.md) The online check took a payment that a retired key had forged.
- [3205](3205-bug-reanchor-called-a-new-epochs-proof-forged.md) `reanchor` called a true proof of a new epoch forged.
- [3206](3206-bug-an-old-copy-refused-the-present-key.md) A restored ledger never started with its present key.
- [3207](3207-bug-the-ledger-went-on-with-its-retired-key.md) The ledger went on signing with its retired key.
- [3208](3208-bug-a-held-back-incarnation-hid-a-due-bundle.md) Four empty bundles deposed every honest leader.
- [3209](3209-bug-short-answers-filled-a-links-queue.md) Unread answers to pings filled every member's memory.
- [3250](3250-bug-members-pruned-a-chunk-that-nobody-had-read.md) Members pruned a chunk that nobody had read.
- [3251](3251-bug-the-rest-of-a-lost-chunk-was-pruned.md) The rest of a lost chunk was pruned.
- [3252](3252-bug-a-followers-file-passed-for-the-operators-mark.md) A follower's file passed for the operator's mark.
- [3253](3253-bug-members-that-took-no-transactions-gave-out-no-batches.md) Members that took no transactions gave out no batches.
- [3254](3254-bug-the-last-copy-waited-for-a-whole-batch.md) The last copy of a batch waited for a whole one.
- [3255](3255-bug-liars-and-stragglers-informed-an-old-disk.md) Liars and stragglers informed an old disk.
- [3300](3300-bug-a-restart-dropped-what-was-confirmed-after-its-window.md) A restart dropped what the committee confirmed after its window.
- [3301](3301-bug-what-was-presented-in-a-second-window-was-dropped.md) What was presented in a second window was dropped.
- [3302](3302-bug-stopping-for-a-restart-dropped-the-last-confirmations.md) Stopping the members for a restart dropped their last confirmations.
- [3303](3303-bug-a-restart-seated-spares-on-the-dropped-branch.md) A restart seated spares on the dropped branch.
- [3304](3304-bug-a-wait-gave-up-presenting.md) A wait gave up presenting after one refusal.
- [3305](3305-bug-a-restart-kept-an-ordered-transaction-without-its-predecessor.md) A restart kept an ordered transaction without its predecessor.
- [3306](3306-bug-losing-the-newest-batch-left-no-way-on.md) After losing the newest batch, a committee could neither go on nor be restarted.
- [3307](3307-bug-a-network-of-an-earlier-protocol-could-not-be-restarted.md) A network whose file named an earlier protocol could not be restarted.
- [3308](3308-bug-commands-could-not-tell-kept-from-dropped-in-a-later-epoch.md) In a later epoch, commands could not tell a kept pre-confirmation from a dropped one.
- [3309](3309-bug-upgrade-and-reanchor-called-a-kept-confirmation-false.md) `upgrade` and `reanchor` called a kept pre-confirmation false.
- [3310](3310-bug-a-ledger-that-is-cut-off-uses-up-the-window.md) A ledger that is cut off uses up a restart's window.
- [3311](3311-bug-gather-held-the-whole-backlog-in-memory.md) `restart gather` held the whole backlog in memory.
- [3312](3312-bug-settle-called-a-kept-position-unsettled.md) `settle` now and then called a kept position unsettled.
- [3350](3350-bug-the-python-guide-paid-twice-after-a-power-cut.md) The Python guide paid twice after a power cut.
- [3351](3351-bug-a-request-whose-id-changed-case-was-paid-twice.md) A request whose id changed case was paid twice.
- [3352](3352-bug-wallet-export-called-paid-keys-unpaid.md) `wallet export` called paid keys unpaid.
- [3353](3353-bug-submit-lines-paid-and-reported-only-a-file-error.md) `submit --lines` paid, and reported only a file error.
- [3354](3354-bug-pay-allowed-a-replacement-for-a-lapsed-order.md) `pay` allowed a replacement for a lapsed order.
- [3355](3355-bug-a-files-name-chose-what-verify-checked.md) A file's name chose what `verify` checked.
- [3356](3356-bug-a-search-gave-a-part-as-the-whole.md) A search gave a part as the whole.
- [3357](3357-bug-reconcile-left-out-orders-and-said-pending-falsely.md) `reconcile` left out orders, and said `pending` falsely.
- [3358](3358-bug-a-payload-could-leave-its-cell-and-a-day-lost-a-millisecond.md) A payload could leave its cell, and a day lost a millisecond.
- [3359](3359-bug-the-market-maker-could-not-start-after-two-crashes.md) The market maker could not start after two crashes.
- [3360](3360-bug-a-damaged-proof-was-kept-and-named-as-the-proof.md) A damaged proof was kept, and named as the proof.
- [3361](3361-bug-pay-never-finished-old-orders-and-let-fresh-ones-expire.md) `pay` never finished old orders, and let fresh ones expire.
- [3362](3362-bug-a-forced-order-stayed-unknown-while-no-watcher-ran.md) A forced order stayed unknown while no watcher ran.
- [3363](3363-bug-one-damaged-file-stopped-reanchor.md) One damaged file stopped `reanchor`.
- [3364](3364-bug-status-left-a-weak-proof-and-missed-a-pruned-one.md) `status` left a weak proof, and missed a pruned one.
- [3365](3365-bug-with-an-expired-token-a-paid-order-was-unknown.md) With an expired token, a paid order was unknown.
- [3366](3366-bug-three-false-answers-of-the-payments-example.md) Three false answers of the payments example.
- [3400](3400-bug-look-ups-filled-the-disks-of-an-ml-dsa-network.md) Look-ups filled the disks of an ML-DSA network.
- [3401](3401-bug-members-filled-their-disks-and-could-not-start.md) Members filled their disks, and could not start again.
- [3402](3402-bug-look-ups-used-up-the-ledgers-minimum.md) After an upgrade, look-ups used up the room that the ledger keeps for forcing.
- [3403](3403-bug-owed-batches-ignored-the-minimum.md) Owed batches ignored the minimum of free disk.
- [3404](3404-bug-replacing-a-disk-of-the-ledger-filled-the-new-one.md) Replacing a disk of the ledger filled the new one.
- [3405](3405-bug-a-repeated-restore-filled-the-ledgers-disks.md) A restore that was repeated filled the ledger's disks.
- [3406](3406-bug-a-follower-on-an-old-disk-filled-it.md) A follower that wrote an archive filled an old disk, and stayed down.
- [3407](3407-bug-the-follower-of-a-new-archive-filled-its-disk.md) The follower of a new archive filled its disk, and stayed down.
- [3408](3408-bug-a-member-that-restarted-in-an-upgrade-stayed-down.md) A member that restarted in the middle of an upgrade stayed down.
- [3500](3500-bug-an-old-copy-took-the-slots-of-a-lost-run.md) An old copy took the slots of a run that was lost.
- [3501](3501-bug-one-call-turned-off-the-wait-for-witnesses.md) One call turned off the wait for witnesses for good.
- [3502](3502-bug-refused-calls-kept-a-catch-up-from-ending.md) Refused calls kept a catch-up from ending.
- [3503](3503-bug-liars-vetoed-a-change-of-committee.md) Three liars of ten vetoed a change of committee.
- [3520](3520-bug-wiped-members-waited-for-round-1.md) Wiped members waited for round 1, and no round entered the log again.
- [3521](3521-bug-nobody-took-the-followers-last-copy.md) Nobody took the last copy of a batch from the follower.
- [3522](3522-bug-a-lost-chunk-hid-intact-ones.md) A lost chunk and its round hid intact chunks.
- [3523](3523-bug-a-damaged-round-stopped-all-repairs.md) A damaged round was never repaired, and stopped all other repairs.
- [3524](3524-bug-a-watcher-that-was-away-never-pruned.md) A watcher that was away never checked a round or pruned again.
- [3525](3525-bug-forcing-called-a-paid-order-oversized.md) Forcing called a paid order oversized.
- [3526](3526-bug-a-stalled-settlement-port-said-serving.md) A stalled settlement port said SERVING.
- [3210](3210-bug-a-follower-proved-nothing-from-before-a-retirement.md) A follower proved nothing from before the ledger's key was retired.
- [3211](3211-bug-a-wait-gave-up-on-an-old-proof.md) `status --wait` gave up on an old proof while the ledger restarted.
- [3212](3212-bug-one-server-hid-a-retirement-from-the-online-check.md) One server hid a retirement from the online check.
- [3213](3213-bug-a-stopped-till-took-the-ledgers-proofs.md) A till that had stopped at rival closing proofs still took the ledger's proofs.
- [3214](3214-bug-a-retired-key-moved-an-exact-position.md) A retired key moved a payment's exact position.
- [3261](3261-bug-a-position-in-a-remnant-could-not-be-looked-up.md) A position in a remnant could not be looked up.
- [3262](3262-bug-with-fewer-copies-a-lost-chunk-stops-a-members-pruning.md) Open bug: with fewer copies, a lost chunk stops a member's pruning.
- [3320](3320-bug-a-declaration-of-loss-counted-for-any-restart.md) A declaration of loss counted for any restart.
- [3321](3321-bug-blocks-after-a-damaged-one-were-dropped-in-silence.md) A restart dropped the blocks after a damaged one, in silence.
- [3322](3322-bug-status-called-a-dropped-confirmation-certified.md) `status` called a dropped confirmation certified.
- [3323](3323-bug-one-dropped-confirmation-stopped-settle.md) One dropped confirmation kept `settle` from proving the kept ones.
- [3370](3370-bug-wallet-export-trusted-a-note-that-was-written-anew.md) `wallet export` trusted a note that was written anew.
- [3371](3371-bug-wallet-export-called-a-paid-number-unpaid.md) `wallet export` called a paid number unpaid.
- [3372](3372-bug-a-settled-only-follower-gave-a-part-as-the-whole.md) A settled-only follower gave a part as the whole.
- [3373](3373-bug-one-unpaid-order-cost-the-report-while-the-members-were-down.md) One unpaid order cost the report while the members were down.
- [3374](3374-bug-the-guides-respelt-an-id-that-was-already-paid.md) The guides respelt an id that was already paid.
- [3375](3375-bug-submit-lines-ignored-its-own-proofs.md) `submit --lines` ignored its own proofs.
- [3376](3376-bug-pay-gave-up-when-the-next-attempts-search-began.md) `pay` gave up when the next attempt's search began.
- [3505](3505-bug-disowning-a-lost-receipt-voided-those-before-it.md) Disowning a lost receipt voided those before it.
- [3260](3260-bug-a-follower-that-read-an-old-copy-never-pruned.md) A follower that read an old copy of an archive never pruned.
- [3377](3377-bug-follow-could-not-start-beyond-a-settled-only-followers-log.md) `follow --since` could not start beyond a settled-only follower's log.
- [3410](3410-bug-members-waited-for-room-that-only-they-could-make.md) Members waited for room that only they could make.
- [3411](3411-bug-a-member-that-lost-its-disk-in-an-upgrade-stayed-down.md) A member that lost its disk in an upgrade stayed down.
- [3506](3506-bug-abandoned-receipts-stop-a-ledger-that-is-restored-again.md) Abandoned receipts stop a ledger that is restored again.
