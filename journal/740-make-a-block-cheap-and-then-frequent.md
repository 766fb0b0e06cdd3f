# 740. Make a block cheap, and then frequent

**This was built, and then reverted**, as every version of it failed fault tests. [The savings came back later](940-cheaper-blocks-but-no-more-of-them.md). The vector of acknowledgements, and the changes to E2, R10 and R11, exist only in the reverted commits.
They run from "protocol: have half of f spare checkers by default" to "protocol: sync final shares at once while a client waits for them".

Pairs are p50/p99 in ms, for 31 members on `continent` at 40,000 a second unless stated. **[S]** is one run of `larkspur-sim outages` or `attacks`, where CPU is free and the load is 4,000 a second.
**[M]** is `larkspur bench` on one idle 32-core machine. **[P]** is one run of a prototype that was thrown away, with every clock slowed 3.5 times.

## The problem

The network allows 81/116, and members gave 151/201 on 31 machines. The largest part of the difference was the wait for a bundle and then for a block, at 16 and 32 ms.
Blocks every 12 ms gave 113/154 in place of 136/186, but took 62 µs of CPU a transaction in place of 38 [P]. A block cost each member 157 steps, four syncs, 6.4 writes to each peer, and 37 signatures verified singly.

## What we built

| change | the prototype's gain alone, from 136/186 and 38.4 µs [P] | what f Byzantine members can make it do |
|---|---|---|
| More spare checkers (K1) | 126/172, 37.3 µs | By seeming down, they lower the number to the old two. |
| Steps only for what completes something (Q2), and running counts of names and voters | 137/187, 32.3 µs | They can have a step for each of their messages, as before. L4's bound on names stays. |
| Bundles' signatures in one batch (Q3) | 136/187, 35.4 µs | One wasted batch for each ban. A leader whose block stays incomplete has them verified singly, as before. |
| Two syncs a block (Q4) | 136/187, 31.2 µs | Withheld claims hold an order vote for `linger_ms`. They can ask for the third sync (Q5). |
| One vector of acknowledgements a tick, with delays (Q1) | not in it | A false delay changes only the reading of the liar's own queue. |
| Blocks every 12 ms, or 0.65 ms a member (E2) | 113/154, 62.2 µs | Nothing new: voters' limit of 48 uncertified blocks stays. |

Work waits only while blocks are streaming. In a quiet committee there is no next block to share it with.

| [S] | all up | region 1 down | region 1 frozen | blocks a second | steps, syncs, messages and writes of a member, for each block |
|---|---|---|---|---|---|
| before | 126/168 | 128/179 | 128/518 | 31 | 37, 3.9, 362, 188 |
| all but frequent blocks | 118/155 | 128/179 | 126/536 | 32 | 18, 2.5, 314, 171 |
| and blocks every 15 ms | 105/136 | 114/162 | 113/525 | 68 | 13, 2.4, 255, 115 |
| every 20 ms, the second version | 113/147 | 126/172 | 121/397 | 50 | 14, 2.1, 253, 102 |
| 100 members, every 65 ms, for 1 s | 150/212 | | | 16 | 44, 2.7, 1,069, 636 |

The simulator steps at most about once a millisecond, so it understates the steps before. The rows are of different commits: from the third on, deriving is off the replica's task, and the fourth's gain
with ten frozen is that of suspecting a leader sooner. A member of 100 gets about 17,000 messages a second, where it got 36,900. But it still writes 6.4 times a block to each peer, and with f Byzantine members abstaining, clients wait 211/270.

## On real processes

Runs of 7 s with terms of 1.5 s, alternately, on a machine **without AVX-512 IFMA, which this load overloads** [M]. Nearly all broke the promise of latency, and none any other. The new code was the first version: blocks every 15 ms, five spare checkers always, and the old `Pace`.

| | `df182bc1` | first version | CPU a transaction, µs |
|---|---|---|---|
| all up | 377/602, 531/1,147, 464/1,267 | 570/1,115, 493/1,164, 366/628 | 18.9 to 19.3; 19.2 to 20.1 |
| ten down | 269/385, 281/439, 272/418 | **321/581, 341/506, 317/580** | 26.5 to 27.0; 26.2 to 27.1 |
| ten frozen | 511/1,313, 515/1,661, 439/1,284 | **1,069/3,717, 592/1,591, 655/2,134** | 19.2 to 19.7; 20.3 to 22.1 |
| final certificates | 391/647, 413/602, 561/1,543 | 605/1,810, 551/1,371, 427/669 | 18.9 to 19.5; 19.2 to 19.9 |
| all up, blocks every 21 ms | | 483/1,522, 476/1,406, 368/895 | 19.0 to 19.3 |
| all up, blocks every 31 ms | | 373/546, 367/694, 332/518 | 18.9 to 19.3 |

So it lost on a full machine. We made three changes for that. `Pace` adds as much to a short interval as to one of 32 ms: five times 15 ms was still too often.
Spare checkers fall to two when members are down or CPU is short. And 31 members make a block every 20 ms.

With those and Q5, in runs of 5 s with terms of 1 s, on the same kind of machine [M]:

| | `df182bc1` | second version | CPU a transaction, µs |
|---|---|---|---|
| all up | 417/698, 405/591, 527/1,192 | 393/573, 509/1,236, 383/677 | 19.2 to 19.6; 19.5 to 20.1 |
| ten down | 264/370, 283/416, 253/352 | **292/442, 281/445, 289/436** | 26.8 to 27.3; 27.3 to 27.4 |
| ten frozen | 768/2,521, 527/1,480, 395/1,097 | 749/2,734, 492/1,358, 393/1,045 | 20.0 to 22.3; 20.0 to 22.4 |

A full machine hides what each change costs. So we also ran 16 members at 10,000 a second for 3 s, all up, with each commit in turn [M]. These are single runs, whose CPU varies by about 2%.

| | p50/p99 | CPU a transaction, µs |
|---|---|---|
| `df182bc1` | 136/190, 133/184 | 66, 65 |
| the parent of these changes | 139/185 | 71 |
| more checkers, which adds none to 16 members | 140/188 | 73 |
| fewer steps | 138/185 | 67 |
| running counts | 135/183 | 65 |
| bundles in one batch | 141/189 | 66 |
| two syncs | 138/192 | 61 |
| the vector, and blocks every 12 ms | 129/169, 128/174 | **96, 94** |
| final certificates: `df182bc1`; all of the changes | 156/188; 160/191 | 68; 101 |

**So members use about a seventh less CPU, which does not pay for blocks every 12 ms.** They gain 6 ms at the median and 15 at p99, for 45% more CPU than `df182bc1` uses, and gain clients of final certificates nothing.
The batch of signatures showed no gain with 16 lanes and no IFMA. Frequent blocks also made fault tests of the simulator fail, on slow links and with members far behind. Nothing was timed on a machine with IFMA, or on separate machines.

## Why it was reverted

Frequent blocks cost too much CPU for their gain. We then tried to keep only the savings, and each version failed other tests of the simulator:

| version | the tests that failed |
|---|---|
| all of it | `large_bundles_that_half_of_the_members_lack_do_not_choke_slow_links`, `a_committee_that_needs_members_which_are_far_behind_recovers_within_the_bound`, `slow_disks_at_every_member_cost_no_view`. Also `every_staged_seed_reopens_a_lane`, which checks coverage. |
| with the old intervals, 16 and 32 ms | The second of those (11,500 ms of 11,452), `a_member_recovers_within_the_bound_under_a_load_of_a_third_of_a_slow_link`, `an_early_share_that_made_no_certificate_is_abandoned_without_blame`, `every_log_is_lost_just_after_the_closing_header` |
| only checkers, steps, counts and the batch | `at_twice_the_capacity_a_light_client_is_fast_and_the_committee_stays_busy`, `a_slow_but_timely_network_confirms_although_attackers_hand_over` |

We did not find the causes. Some of these tests pass narrowly, so any change of timing may expose an older weakness, but a real regression is not ruled out.
Our mistake was to merge all the changes together, before any version had passed the simulator's whole suite. A second attempt should begin with the running counts, which change no timing, and then the steps.

## What we guessed wrong

- **That clients of final certificates would gain more than they lost.** They went from 139/172 to 147/177 [S]. Members then said when such a client waits (Q5), which gave 137/166, with three syncs a block.
- **That only the pipeline counted in blocks.** So did being behind, and catching up: a member 600 ms away no longer rejoined in time. R11 had to count frequent batches by log time, and a run needed up to 40.
- **That members could keep twice as many certified blocks**, to cover as much time. A seed with damaged disks broke the simulator's bound on memory at rest, so it is still 16.

## What we did not build

- **Sparser final shares** saved 4.2 µs [P]. But a voucher adds a header and a path to a pre-confirmation, which takes an ordinary one over 1 KiB. Signing on demand does not help a look-up, a repeat or an upgrade, which come later.
- **One frame for a tick.** All that a step sends is one write already, and separate messages let the simulator lose each kind alone.
- **Bundles on the control connection** saved 2.9 µs [P], but a lost packet of one would hold up votes, which we could not test.
