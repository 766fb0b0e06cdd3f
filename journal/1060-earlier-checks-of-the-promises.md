# Earlier checks of the promises

[The page of promises](../docs/promises.md) had grown to 11,000 words, with results from ten commits, and no reader could tell which held for the present code.
It now has one commit's results, which a command writes. These are the earlier ones, as that page had them at `b206d305`. "Latest" and "present" below mean that time.

## Promises made since `df182bc1`

These were listed from the documents, independently of the code. The results are from [the runs of `0828759e` and `93475eb6`](705-an-outside-check-of-the-upgrade-and-two-old-runs.md), on one machine and with no Byzantine member.
*Not checked* means not from outside: the project's own tests may cover the row.

| # | result |
|---|---|
| D71 | Held: `signed_order` 276,268, with chains sent backwards and with gaps. Not checked against a Byzantine member. |
| D72 | **Not checked**: the recorder uses no SDK. |
| D73 | Held in part: in `upgrade-without-data`, all four lost `data` with 20 s unposted, but those were old mirrors. `member-mirrors` was not played. |
| D74 | **Not checked**: the run `member-mirrors` was not played. |
| D75 | **Not checked**: no mirror was filled. |
| D76 | Held for members: all 89 came from a member whose clock was 4 s behind. Not checked for the ledger, whose clock was always right. |
| D77 | Held in part: `true_pruned` over 130,000. The audit goes by the ledger's rounds, and cannot see what a member has absorbed. |
| D78 | Held in part: members that said `abstaining` counted as up, so their answers and latency were judged. Their votes were not. |
| D79 | Held in part: `larkspur check` found no false refusal in the Rust SDK's bursts and overloads. TypeScript was not checked. |
| D80 | **Not checked** at a fork, which the fault player cannot make. Without one, payments resumed with no false alarm. |
| D81 | Held in `history`, with a lifetime of 20 s: 612,277 settled once each, and 2,905 confirmed again after their expiry. Not checked against false checkpoints. |
| D82 | Held in part: after `history`, heights 1 to 6,471 passed `archive verify`, which is not independent. The directory had no fault, and S3 was not tried. |
| D83 | **Not checked**: no archive was damaged or read from. |
| D84 | Held in `upgrade` and `upgrade-without-data`: 2.1 million confirmations across the upgrade, and 1,538 saved proofs, of which 1,181 were early. Payments kept its state hashes. |
| D85 | **Not checked**: all nodes were upgraded at once. |
| D86 | Held in part: the ledger, a follower and the commands followed 14 changes in `epochs`. No rival closing proof was made. |
| D87 | **Not checked**: the fault player passes only valid settings and payloads. |
| D88 | **Not checked**: the fault player has no such episodes. |
| D89 | None from outside. [On Ethereum, some rows above weaken](../docs/spec/ethereum.md#what-each-ledger-promises). |

### Epochs, archives and Ethereum

These were listed in the same way, from the documents of `c46cc949`. The results are from [two runs of that commit](900-an-outside-check-of-epochs.md).

| # | result |
|---|---|
| D90 | Held in `epochs`: 14 changes, `p2_settles_there` 1,924,932. No address was moved without a replacement. |
| D91 | Held in part: `planned_changes` for all 14. No bad plan was submitted. |
| D92 | Held in part: each fault twice, at a random moment near the close. No member slept through more than one change. |
| D93 | Held in part, by statuses. But `true_seat` found 19 of 4,901 **broken**: [a leaver briefly claims its old seat](../docs/known-issues.md#wrong-answers-and-lost-data). |
| D94 | Held: `p4_answered` 2,220,130, `stream_order` 310,374, and no stream broke without a fault. |
| D95 | **Not checked**: the fault player makes no such plans. |
| D96 | **Not checked**: only the fault player's follower has an archive. |
| D97 | **Not checked**, for the same reason. |
| D98 | **Not checked** from outside. [A newer round can be signed again](../docs/threat-model.md#what-no-design-can-prevent), which falls short of B16. |
| D99 | **Not checked**: the fault player's retention is seconds. |
| D100 | **Not checked**: the recorder does not call it. |
| D101 | **Not checked**: the recorder does not call that port. |
| D102 | Held in part: 10,982 were confirmed again after their expiry, in runs with wipes and power losses. The cost was not measured. |
| D103 | Held in part: both runs' logs verified, and all early confirmations settled across `upgrade`. But the audit's reader of version 3 has the same author as the members'. |
| D104 | **Not checked**: the runs had no idle cores, so no time could be judged. |
| D105 | **Not checked**: the audit knows only the stand-in. |

Those documents also change what earlier rows mean:

| row | change |
|---|---|
| D16, D78 | Stronger: see D104. |
| D17 | A member's restart ends the current term, and a leader that a quorum finds frozen is replaced sooner. |
| D26 | A disk that is too slow gives `already_sequenced` after 3 s, where it gave `pending` after 8 s. |
| D27 | The signature of a repeat, or of an expired transaction, may go unchecked. A member without a seat says `shutting_down`. |
| D12 | Verifiers refuse a voucher or an opening that is over 256 heights from the signed header. |
| D42, D43 | **Weaker** on a ledger that prunes: a transaction that expired before its retention can be neither found by id nor proved dead. |
| D47 | `ledger restore` makes directories for a key that exists. |
| D53 | A filling disk prunes before the retention, and archives that lag delay pruning without bound. With the default lifetime, 256 settled batches always stay. |
| B8, D4, D22, D36, D38, D41 to D43, D45 | [**Weaker** or different on Ethereum](../docs/spec/ethereum.md#what-each-ledger-promises). |

## The latest results

The newest runs had these results. Journals [900](900-an-outside-check-of-epochs.md) and [705](705-an-outside-check-of-the-upgrade-and-two-old-runs.md) have their counts, and what they leave open.

| run | commit | seed | episodes | confirmed | cores idle | result |
|---|---|---|---|---|---|---|
| `epochs` | `c46cc949` | 339090926 | 14 | 1,136,518 | 3% | Nothing lost or moved. **Failed**: `true_seat` 19 of 4,901, and `keeps_confirming` 1 of 45. Every window missed B4. |
| `upgrade` | `c46cc949` | 156222784 | 2 | 981,989 | 2% | Held; every window missed B4. |
| `four` | `0828759e` | 392351182 | 52 | 10,118,210 | 56% | Held. The worst of 118 windows had a p50 of 177 ms, and the worst p99 was 703 ms. |
| `seven` | `0828759e` | 884659906 | 51 | 10,034,092 | 43% | Held; **missed** B4 in 3 of 118 windows, with p99s of 1,057 to 1,187 ms on cores that were not full. |
| `upgrade` | `93475eb6` | 852860556 | 1 | 1,063,302 | 8% | Held |
| `upgrade-without-data` | `93475eb6` | 305186184 | 1 | 1,026,223 | 25% | Held |
| `history` | `93475eb6` | 477137767 | 15 | 611,622 | 9% | Held; missed: `p3_fast` 1 of 21, and 2 of 51 windows, with a p50 of up to 340 ms and no idle core in those windows. |
| `bad-bit` | `93475eb6` | 156260664 | 1 | 183,004 | 14% | Held |
| `wipe-without-ledger` | `93475eb6` | 806554089 | 8 | 410,729 | 63% | Held |


The first 87 rows were last checked together at commit `1119cd7`, from outside and independently of the fixes. Shorter checks followed [the later fixes](#after-the-later-fixes), and [the last](#after-the-last-fixes).

Every run had a fresh seed. The machine had 32 cores and was shared, with a load average of 25 to 730, so times could not be judged. *Reduced* runs had a lower rate or length than their standard,
and *frozen* ones used the fault player as it was when the list was frozen, with the present audit. The checker added runs of its own: one-way cuts, random tuning, failing reads and syncs, and up to 2f wipes under other faults.

| run | seed | episodes | confirmed | result |
|---|---|---|---|---|
| `burst` (frozen) | 54208640 | 3 | 16,243 | Held |
| `old-ledger` (frozen) | 695087198 | 1 | 27,327 | Held |
| `old-members` (frozen) | 289267571 | 1 | 25,973 | Held |
| `old-receipts` (frozen) | 351597477 | 1 | 27,147 | Held |
| `wipe-without-ledger` (frozen) | 250935014 | 7 | 403,711 | Held |
| `attacks-rest` (reduced) | 154876875 | 9 | 135,422 | Held |
| `backlog` (reduced) | 591196359 | 2 | 610,740 | Held |
| `four` (reduced) | 77707030 | 44 | 1,618,053 | Held |
| `full` (reduced) | 954510413 | 10 | 130,156 | **Failed on time**: `settles_in_time` 11, during load 300 to 730 |
| `latency` (reduced) | 567066343 | 10 | 80,540 | Held |
| `reverse-streams` (reduced) | 1070005717 | 1 | 119,539 | **F7**: 4,163 `stream_order` |
| `seven` (reduced) | 310958925 | 49 | 2,300,809 | Held |
| `ten` (reduced) | 341552801 | 22 | 862,212 | Held |
| `thirty-one` (reduced) | 311746531 | 13 | 170,890 | **Failed on time**: `keeps_confirming` 28 of 68, `settles_in_time` 2. Load 300 to 730. No safety violation |
| `attacks` | 94828883 | 91 | 1,260,819 | Held |
| `clock-ahead` | 577935962 | 1 | 27,359 | Held |
| `clock-behind` | 889505778 | 1 | 27,571 | Held |
| `clock-blip` | 501468802 | 1 | 27,468 | Held |
| `control` | 130247449 | 1 | 3,716 | Lost 1,155 confirmations, as it must |
| `dense` | 308551242 | 33 | 715,168 | Held |
| `empty-ledger` | 972017901 | 1 | 8,115 | **Failed on time**: `p6_returns` 5, during load 700 (the power cut itself took about 30 s) |
| `idle` | 64669538 | 35 | 54,106 | Held |
| `old-ledger-flap` | 384259499 | 1 | 27,797 | Held |
| `old-ledger` | 775264014 | 1 | 27,501 | Held |
| `old-members` | 638360315 | 1 | 24,500 | Held |
| `old-receipts` | 674599665 | 1 | 27,277 | Held |
| `relay` | 210486367 | 1 | 27,188 | Held |

Counts below say how often a check was applied. They are sums over the 29 runs that held, with 418 episodes and 9.6 million confirmed transactions.
The runs that failed on time lost and contradicted nothing. A lack of CPU is the likely cause, and that is not proved: on their seeds at a lower load, `empty-ledger` held, and `thirty-one` failed in 4 of 31 windows.

### What broke

F1 to F7 were [known issues](../docs/known-issues.md), and each was played once. The other known issues were not aimed at, so "held" does not show them fixed.

| | the fault | what happened |
|---|---|---|
| F1 | Two of four members came back on old disks while the ledger was down. | A fork, with 5,804 violations of `p2_settles_there`. |
| F2 | Three of four members were wiped. | The committee stopped, and 10 confirmations never settled. |
| F3 | Both of the ledger's directories were old, and no witness called for 27 s. | The ledger stopped for good. |
| F4 | The ledger started 10 minutes ahead while the committee was dead. | It said `expired` falsely 316 times. |
| F5 | All members started an hour ahead. | Nothing was confirmed once their clocks were put right. |
| F6 | Two clocks were wrong after an outage. | Members were not ready within 15 s. It is [fixed since](444-unconfirmed-times-can-only-put-a-clock-back.md). |
| F7 | One Byzantine member copied others' streams in reverse. | 4,163 violations of `stream_order`. |
| F8 | A member had an `idle_timeout_seconds` of 6. | A submission got no answer. It is [fixed since](408-five-small-faults-of-settings-and-procedures.md). |

### After the later fixes

These are of `1e053c8`, on fresh seeds and at standard rates. They did not aim at the known issues.

| run | seed | episodes | confirmed | result |
|---|---|---|---|---|
| `control` (frozen) | 1028967641 | 1 | 3,706 | Lost confirmations, as it must |
| `quick` (frozen) | 994358236 | 17 | 1,473,860 | Held |
| `old-members` (frozen) | 188566501 | 1 | 26,013 | Held |
| `old-ledger` (frozen) | 823551198 | 1 | 27,626 | Held |
| `old-receipts` (frozen) | 801172644 | 1 | 27,225 | Held |
| `burst` (frozen) | 114698333 | 3 | 41,355 | Held |
| `wipe-without-ledger` (frozen) | 536570403 | 8 | 403,613 | Held |
| `old-ledger` | 542197228 | 1 | 27,593 | Held |
| `old-receipts` | 1000167180 | 1 | 27,144 | Held |
| `mirror` | 62482642 | 26 | 412,887 | Held |
| `damage` | 271614701 | 27 | 362,944 | Held; missed: `p3_fast` 1 of 26, `windows` 1 of 35 |
| `lost-acknowledgements` | 519900652 | 1 | 179,058 | Held |
| `slow-link` | 1030712479 | 1 | 108,696 | Held |
| `clock-blip` | 209174301 | 1 | 27,384 | Held |
| `dense` | 53137834 | 33 | 754,347 | Held; missed: `p3_fast` 1 of 19 |
| `rollbacks` | 171642901 | 17 | 575,145 | Held; missed: `p3_fast` 2 of 10, `windows` 5 of 30 |

These are of `a655aa4`, also on fresh seeds and at standard rates, at a load average of 40 to 520. None lost or contradicted anything within f faults. F1 was played once more, and still forks.

| run | seed | episodes | confirmed | result |
|---|---|---|---|---|
| `four` (frozen) | 392351182 | 47 | 4,454,501 | **Failed**: `p3_fast` 104 of 118, `p4_answered` 1,225 of 14,072,849, `keeps_confirming` 128 of 225, windows 87 of 115 |
| `seven` (frozen) | 87946006 | 45 | 2,838,228 | **Failed**: `p3_fast` 92 of 112, `keeps_confirming` 166 of 225, windows 100 of 115 |
| `ten` (frozen) | 402880167 | 31 | 3,401,253 | **Failed**: `p3_fast` 86 of 86, `keeps_confirming` 154 of 184, windows 93 of 93 |
| `control` (frozen) | 445509677 | 1 | 3,703 | Lost confirmations, as it must |
| `old-ledger` (frozen) | 552330179 | 1 | 27,386 | Held |
| `old-receipts` (frozen) | 998313423 | 1 | 27,367 | Held |
| `old-members` (frozen) | 72556520 | 1 | 25,977 | Held |
| `wipe-without-ledger` (frozen) | 353579787 | 7 | 402,352 | **Failed**: `p3_fast` 3 of 7, windows 17 of 39 |
| `thirty-one` (frozen) | 155144702 | 28 | 910,284 | **Failed**: `p3_fast` 44 of 44, `keeps_confirming` 82 of 89, windows 90 of 90 |
| `burst` (frozen) | 327388570 | 3 | 41,264 | Held |
| `damage` | 1045081369 | 29 | 361,725 | Held; missed: `p3_fast` 3 of 26, windows 5 of 35 |
| `mirror` | 192689727 | 26 | 413,514 | Held |
| `clock-behind` | 386027642 | 1 | 27,377 | Held |
| `clock-ahead` | 440683907 | 1 | 27,392 | Held |
| `slow-link` | 689599562 | 1 | 108,355 | Held |
| `clock-blip` | 571659038 | 1 | 27,147 | Held |

In `four` the recorder itself sent up to 38 s late. Its unanswered submissions that we could inspect were sent just before their member lost power. On idle cores, that seed has since [held](#the-latest-results). `wipe-without-ledger` failed because a wiped member took 21.5 s
to recover, where it has 20. That is [a known issue](585-probes-for-pruned-batches-wait-for-a-timeout.md).

At `3af97b7`, with a load average mostly under 50, `four` (seed 132189569) and `seven` (884659906) each confirmed 9.9 million, and left nothing unanswered. But they were judged by the audit as it was when the list was frozen, and **both failed**
`p4_true_refusal`, 9,001 and 18,112 times. All but 118 of those were [`pending` on a stream](521-a-stall-made-clients-give-up-on-a-proof.md), which that audit does not know. Of the 118 we have seen seven, each the ledger's `already_sequenced`, which it does not know either.
That record is gone. On the seed of `seven`, [the present audit](#the-latest-results) found all 1.8 million refusals true.

### After the last fixes

These are of `8142b21`, after which no code of members, followers or the ledger changed. They had fresh seeds and standard rates, and did not aim at the known issues. The load average was 20 to 125.

| run | seed | episodes | confirmed | result |
|---|---|---|---|---|
| `attacks` | 112181434 | 92 | 1,285,325 | Held |
| `backlog-29m` | 833323065 | 4 | 33,348,649 | **Failed**: `p3_fast` 6 of 12, `keeps_confirming` 76 of 528, `settles_in_time` 660 of 7,892, windows 101 of 178 |
| `old-ledger` (frozen) | 876751706 | 1 | 27,711 | Held |
| `old-receipts` (frozen) | 345118547 | 1 | 27,428 | Held |
| `old-members` (frozen) | 58296961 | 1 | 26,292 | Held |
| `wipe-without-ledger` (frozen) | 318320912 | 7 | 404,277 | Held |
| `control` (frozen) | 475851446 | 1 | 3,734 | Lost confirmations, as it must |
| `relay` | 908335425 | 1 | 27,150 | Held |
| `old-ledger-first` | 853121436 | 1 | 27,455 | Held |
| `empty-ledger` | 155046712 | 1 | 27,514 | Held |
| `old-ledger-second` | 590518272 | 1 | 27,248 | Held |

We then played the frozen `four` ourselves, with the present audit and seed 977268033: 54 episodes and 9,799,335 confirmed. Nothing was lost or unanswered, and all 2.2 million refusals were true. But **it failed** `keeps_confirming`
in 1 window of 226, while other work took every core. Ten windows of 115 were slow, and one of them had idle cores (1,809/3,771 ms). In that one, member 0 began to lose packets 2 s after member 1's syncs had stopped taking 5 s.
Both may have been faulty at once, which we did not confirm.

### The backlog of 29 million

`backlog-29m` has four members, 40,000 transactions of 16 bytes a second, and no round for 13 minutes. The ledger and then all members lose power, and one loses its disk.

At `8142b21`, 29.6 million were unsettled, and three rounds settled them within 60 s of the ledger's restart. All 33.3 million that were confirmed settled at their positions, and no node took more than 677 MiB. So B12 held, but **the run failed on time**.
For four minutes other work took every core, and the committee refused part of the load. And batches that were certified while the ledger took in the backlog settled one round later than D22 allows. We do not know whether an idle machine would be in time.

At `1e053c8`, with seed 806455397, one round settled 32.2 million, and only latency was missed.

### A lane full of copies

Under `larkspur bench --attack flood-lane`, the largest honest member took 293 to 357 MiB in nine runs of 8 to 75 s. They included a pause, a restart, a wipe, three more attacks, and seven members.
Before [the fix](311-a-batch-held-memory-for-its-blocks-copies.md), at `4cbfa5f`, one run took 455 MiB.

The copies still go to disk. With four members on loopback and 200 honest transactions a second, each member's directory grew by about 120 MB a second.
That would be over 400 GB in the default retention, and [the runbook's sizing](../docs/operate/runbook.md) does not count it. It is a [known issue](../docs/known-issues.md).

### Each row

| # | checked by | result |
|---|---|---|
| B1 | `p1_one_position` 2,971,121, `p1_settled_once` 11,907,758 | Held within f. **Broken** by F1. |
| B2 | `p2_settles_there` 12,403,477 | Held within f, and with up to 2f wiped. **Broken** by F1, F2. |
| B3 | `p2_prefix` 1,947,976, `p2_chain` 395,490 | Held within f. **Broken** by F1, F2. |
| B4 | `p3_fast`: 167 of 393 missed | **Missed, cannot be judged**: 9 of 35 SDK windows slow, at worst 766/1,827 ms, load about 150. Nearly all slow windows had under 5% of cores idle. |
| B5 | B1 and B2, with 15 hunts and terms of 0 to 10 s | Held. |
| B6 | `p4_answered` 15,241,608; 7 overloads or bursts, 0 unknown | Held within f (slowest refusal 16 s). **Broken** by F1, F2 and F8. "Keeps confirming" failed with 31 members on a starved machine. |
| B7 | Evidence verified offline | Held for final and early certificates. The known gaps were not tried. |
| B8 | `p8_two_rounds` 26,967, `p8_while_silent` 1,112 | Held. **Broken** by F3, F4. |
| B9 | `certificates` 417,374, `proofs` 14,594,426 | Held. |
| B10 | `compact_proof` 12,182,896 | Held. |
| B11 | `burst` of 400,000; 400,082 and 260,602 in flight at the peak | Held. |
| B12 | `long_backlog`: 170 s at 2,000 a second | Held at about 0.4 million. See [the backlog](#the-backlog-of-29-million) too. |
| B13 | 31 members at 500 a second | **Not checked** at 40,000: no CPU. Even 500 was not kept up at load 300 to 730. |
| B14 | All checks of answers; `p6_returns` 188 | Held there. **Broken** by F1 to F5. `p6_returns` failed once at load 700. |
| B15 | `fresh_state` 146,954, `true_not_found` 184,779 | Held there. **Broken** by F1, F2, F3. |
| B16 | `p6_kept` 1,547,472, `settled_kept` 32 | Held there. **Broken** by F1, F2, F3. Testers later **broke** it with mirrors that were damaged or full, in a format that has [since been replaced](600-the-mirror-holds-the-logs-own-frames.md). |
| B17 | Reading; a run with rounds of 60 s | Held: Rust, and the default is 60. |
| D1 | `p5_authentic` 11,959,683 | Held. |
| D2 | `p5_unexpired` 16,714,932 | Held. |
| D3 | As D1, D2 | Held. |
| D4 | `p1_settled_once` 11,907,758; forged batches | Held. |
| D5 | 7,267,789 early confirmations; 71 upgrades | Held within f. |
| D6 | `final_when_due` 4,041,730 | Held. |
| D7 | `stream_order` 6,467,714 | **Broken** by one Byzantine member (F7), as it was then worded. Otherwise held. For signed order, see D71. |
| D8 | `log_time` 11,510,681 | Held with f wrong clocks. Broken with all wrong (F5). |
| D9 | `p6_kept`, through power losses of all | Held. |
| D10 | Splits, silences, one-way cuts; `stalled` | Held. |
| D11 | `p7_no_conflict` 1,947,976 | Held. |
| D12 | Culprits named in 5 forged forks | Held. |
| D13 | 4 false pre-confirmations, evidence in 8 s | Held. |
| D14 | The audit's verifier; three SDKs against liars | Held in part: no differential test of the verifiers. |
| D15 | `keeps_confirming`, with all 97 attacks on 4 members | No halt. One window beyond the bound (p99 5.6 s, 0% idle), not seen when those attacks were played again. |
| D16 | Ready after every episode | Held in part: the time was not judged. |
| D17 | No honest peer throttled or banned | Held in part: deposed leaders were not judged. |
| D18 | Nine settings drawn anew at each start of each member; terms measured as 2.0 s | Held. |
| D19 | `skew`, chaos, the ledger's clock | Held within f. Beyond it, F5 needs more than putting clocks right, and F6 stalls. |
| D20 | The idle count after each run | Held. With rounds of 0.5 s it is 4 a second (3 of 3), presumably to absorb them. |
| D21 | Stalled, dead and full ledgers | Held; speed not judged. |
| D22 | `settles_in_time` 64,554 | Held there. **Missed** in `full`, `thirty-one` and with rounds of 0.5 s, on a starved machine. Also **missed** behind [the backlog](#the-backlog-of-29-million). |
| D23 |  | **Not checked**: needs an idle machine. A known issue. |
| D24 | Rolling restarts; 10 stops within 3 s | Held. |
| D25 | `p4_answered_once` 14,942,313; 12 half-closes; HTTP `pending` at 10.0 s | Held by default. **Broken** with an idle timeout under 10 s (F8). |
| D26 | 90,354 confirmed again after expiry | Held. A stalled member now says [`pending`](521-a-stall-made-clients-give-up-on-a-proof.md) where the row says `already_sequenced`, if the proof is still to come. |
| D27 | `p4_true_refusal` 2,637,410 | Held. **Broken** by F1, F2, F4. |
| D28 | `true_expired` 177,160 | Held. **Broken** by F1, F4, F5. |
| D29 | `true_not_found` 184,779, `fresh_state` 146,954 | Held within f. **Broken** by F1. |
| D30 | `true_pruned` 249,221 | Held. |
| D31 | `feed_gap_free` 607,436, `feed_data` 132,866; 30 strides; a slow reader | Held. |
| D32 | 147 heartbeats in 4 episodes | Held. |
| D33 | Feeds, connections, idle; backlog | Held in part: the memory and HTTP/2 limits were not tried. |
| D34 | 156 checks; weights | Held. |
| D35 | 1,411 samples of health; 3,486 comparisons | Held in part: a restarted member was ready before it voted. That is [fixed](622-a-status-says-only-what-its-evidence-shows.md): see D78. |
| D36 | `p8_receipt_honoured` 38,972 | Held. **Broken** by F1, F2 (never absorbed), F3. |
| D37 | `voids` 12,733 | Held. |
| D38 | `one_slot` 69,546 | Held. |
| D39 | `rounds_chain` 9,642, `posted_settles` 50,818 | Held. **Broken** by F3. |
| D40 | `posted_kept` 50,818, `rounds_unchanged` 354,030 | Held. |
| D41 | Bad posts by a forged quorum | Held. |
| D42 | `true_dead` 304,136; 1,055 dead at the edge of expiry | Held. |
| D43 | `true_not_found`, `settled_kept` | Held. |
| D44 | `ledger_fill`; real small volumes | Held with 1 MiB left. With no byte free it did not restart in 1 of 2. |
| D45 | Counts and bytes at their bounds | Held. |
| D46 | A bad bit; damaged files | Held. |
| D47 | Old copies; foreign directories | Held for foreign directories. On an old copy it now catches up, where the frozen row says that it stops; it stopped in F3. |
| D48 | A flood of 21,000 connections | Held for the public. Byzantine members not tried. |
| D49 | No conflict after power losses and failing syncs | Held in effect: the order of syncs was not traced. |
| D50 | Wipes, also with the ledger down | Held. Later [too slow](585-probes-for-pruned-batches-wait-for-a-timeout.md) once, with the ledger down. |
| D51 | Rollbacks, also in turn | Held in effect. |
| D52 | `away`, `rollback_far` | Held. |
| D53 | `true_pruned`; members pruned | Held; steady use was not measured. A tester later **broke** it by [cutting one member off from the ledger](550-a-member-cut-off-from-the-ledger-never-pruned.md), which is a known issue. |
| D54 | `damage`; one disk of every member | Held in part: few episodes of damage. |
| D55 | 47 wrong directories, unchanged; failing reads | Held; a second process was not tried. |
| D56 | `fill`, `fill_all` | Held. |
| D57 | 13 commands; races and kills of `join` | Held. Another tester **broke** it with `--again`, which is [fixed since](405-a-retry-overwrote-the-evidence.md). |
| D58 | `p6_no_crash` 1,968; attacks; bad posts | Held in part: no fuzzing. A start exits if its read fails. Another tester **broke** it with a full disk for logs, which is [fixed since](404-a-full-log-disk-aborted-every-node.md). |
| D59 | Resident memory | Held in part: at most 668 MiB; not at 40,000 a second. |
| D60 |  | **Not checked**: 50 ms cannot be measured at this load. |
| D61 | Relay, floods, bans | Held in part: privacy was not tried. |
| D62 | Modes, proofs of possession, 93 files | **Broken**: two commands quote a key ([fixed since](440-more-errors-quoted-a-key.md)). Otherwise held. |
| D63 | `follower_fresh` 32,473 | Held. |
| D64 | Alarms through restarts; none in an honest run | Held; F1 raised one. A tester later **broke** it with a follower that was behind at a fork, which is [fixed since](503-a-follower-dropped-the-round-that-showed-a-fork.md). |
| D65 | 1,344 submissions by three SDKs against 2 liars of 7 | Held. |
| D66 | Three SDKs' feeds against liars | Held. Another tester **broke** it with one slow member after an outage, which is [fixed since](406-a-feed-kept-the-patience-of-an-outage.md). |
| D67 | Payments through kills and a fork | Held. Testers later **broke** it with restarts after a fork, which is [fixed since](501-a-restart-forgot-a-fork.md) but for [one case](505-a-feed-heard-of-rounds-only-from-its-source.md). |
| D68 | 313 commands, and 452 with liars | Held. |
| D69 | 60 of 60 lying histories gave 6 | Held in part: `bench` gave 0 if a `restart` row hit nobody. That is [fixed](622-a-status-says-only-what-its-evidence-shows.md), and not checked again. |
| D70 | The documents' shell blocks, `demo` | Held in part: a submission with no token exits with 4, and two examples with 5 (`status 1:0`, a placeholder; `evidence` with no conflict). `./test.sh` and the SDK guides were not run. |

## Results on many machines

On many machines, the audit was last run at commit `a02c3b5`. **That predates the present liveness rules, early certificates, the HTTP/2 server, and every fix from journal 184 on.**
It had 10 four-core members in four regions, at 40,000 transactions a second. Each of two runs
played 16 of the 23 kinds of fault from seed 1, including a power cut of all members and the ledger. **Neither had a violation.**
[The journal](132-audit-the-new-pacemaker-and-store.md) has the details and the raw reports.

Counts are of what was checked, added over the four recorders.

| | 10 s terms, the default | 1 s terms |
|---|---|---|
| Transactions made | 24,939,004 | 24,982,645 |
| Uniqueness (P1), `p1_settled_once` | 24,509,448 | 24,519,854 |
| Settlement (P2), `p2_settles_there` | 25,745,249 | 25,861,161 |
| Latency (P3), `p3_fast` | 156 | 156 |
| The worst window's p50, and the worst p99, in ms | 188, 533 | 193, 577 |
| Explicit refusal (P4), `p4_answered` | 32,513,123 | 32,681,755 |
| Authenticity (P5), `p5_authentic` | 24,565,477 | 24,577,575 |
| Durability (P6), `p6_kept` | 1,069,700 | 1,075,006 |
| Accountability (P7), `p7_no_conflict` | 1,168,415 | 1,175,194 |
| Forced inclusion (P8), `p8_two_rounds` | 12,455 | 12,854 |
| Proved dead and never settled, by a temporary program | 7,709 | 7,708 |
| A follower's batches that equal the settled ones, by the same | 16,643 | 16,431 |
| Violations, of any check | 0 | 0 |

**The present code has not been audited on 31 machines.** `./test.sh` runs a small audit of four members on one machine, which does not judge latency.

These failures of earlier code have not been shown to be fixed. They are from [version 0.1](129-the-measurements-of-version-0.1.md#the-audit),
which ran four seeds on 31 machines at `fd7cac6`.

- **A slow window.** In seed 1, p50 was 325 ms for 2 s, while ten members had full disks and a flood arrived.
- **An early refusal.** In seed 4, the ledger said `expired` 102 ms early by a recorder's clock, where the audit allows 100 ms.
  The ledger's clock was measured as 121 ms ahead of the recorder's, so the refusal was true by its own.
- **A slow recovery without spare CPU.** With 31 members on one machine, at `3b22e66`, the backlog from a partition of 20 s took
  28 s to clear, where the audit allows 10 s. That made 15 violations of `p3_fast`.

Another failure, [a silent link](132-audit-the-new-pacemaker-and-store.md#a-failure-that-is-still-unexplained) with f members down, is answered by relayed commits (V9).
Its test is `with_f_members_down_one_silent_link_stops_no_certificates`, in the simulator.
