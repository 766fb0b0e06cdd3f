# 1924. Bug: members that rejoined kept the quorum waiting

**Found by** a benchmark. Ten of 31 members were killed 3 s after ten others had returned, and p99 reached 2.5 s. [1130](1130-three-waits-of-a-member-that-rejoins.md) found three causes, and an attempt at all three failed. [1925](1925-bug-skipped-views-each-cost-a-deadline.md) is a fourth.

| cause | fix |
|---|---|
| A refusal overtook the batches before it, which then took it back. | *Refusal:* it names a height, and holds once the run has reached that (R10). |
| A silent source had a second, however quickly other runs came. | *Overtaken:* once a run that was asked for later is complete, the run that the log waits for has 250 ms for its next batch, or more on a slow link. No repeated request is timed, as in Karn's algorithm (R10). |
| A member waited out its patience for bundles that had been withheld from it. | *Passed over:* if the quorum needs the member, it has no patience for a bundle once a later one of that lane has come (L7). |

## Each rule alone

These are the simulator's longest gaps between confirmations, in ms, at 16 MB a second on 1 Gbit/s. In the first column, three of ten crash 0.8 s after three return, and one source is silent (12 seeds). In the second, five of 16 crash 1 s after five return (6 or 8 seeds).
The commit "protocol: try five rules for rejoining, each behind a switch" has the options.

| | a silent source | 16 members |
|---|---|---|
| before | 506 to 929 | 301 to 912 |
| *refusal* | 508 to 654 | 233 to 332 |
| *overtaken* | 52 to 128 | 271 to 332 |
| *lateness*, of 1130 | 506 to 929 | 218 to 793 |
| *refusal* and *overtaken*, as chosen | 56 to 143 | 172 to 332 |

With 31 members, of which ten crash 0.7 to 1.3 s after ten return, four runs gave 587, 195, 1,193 and 405 before, and 413, 457, 496 and 426 with all three rules.
In eight runs of ten members, adding *passed over* took the mean gap from 310 to 210.

## What failed

We also timed a member that restarts at 7 s, under two thirds of 100 Mbit/s. This is the second in which it has rejoined:

| | 8 or 16 seeds |
|---|---|
| before | 18.0 to 18.4 |
| *lateness* alone | 18.1 to 19.2 |
| with *refusal*, and *overtaken* by twice the later run's time | 18.4 to 21.9 |
| the same, and no sooner than twice what f+1 peers last took | 18.1 to 19.2, and once never |
| *refusal*, *overtaken* as chosen, and *passed over* whether or not the member is needed | 18.3 to 19.1, and once never |
| *refusal*, and *overtaken* no sooner than three times what f+1 peers last took, as chosen | 18.0 to 18.6 |

**Wrong guess.** 1130 took the patience that withheld bundles cause for a plain mistake. On a full link it keeps the member from fetching copies, and copies feed on themselves. So it is dropped only where no batch can come instead.

**Tests.** `one_late_run_of_batches_keeps_a_needed_member_behind_for_a_second` was the known issue. `batches_that_a_refusal_has_overtaken_do_not_take_it_back`, `a_member_that_the_quorum_needs_does_not_wait_for_a_bundle_that_was_passed_over`
and `members_that_are_needed_while_they_catch_up_keep_no_client_waiting_for_a_second` are new, and failed first.

**Cost.** A batch that is far larger than those after it can cross a slow link up to twice more.
