# 690: Earlier retries cure restarts, and hurt slow links

**This is an attempt. [780](780-quick-refusals-filled-slow-links-with-copies.md) found why it failed, and has the fix.**

**Problem.** When the quorum needed members that had just restarted, p99 reached 2.5 s on 31 machines. Since [232](232-runs-of-batches-share-a-link.md), each MiB that arrived gave
every open run 100 ms more. Above 10 MiB a second no run ever became late, not even one that its peer had declined. Members that restart together ask each other, so each then lacked one batch for
seconds: in one trace a run that was declined at 2,027 ms was asked for again at 5,498. Entry 232 guessed that this "ends with the eight runs ahead of it". It did not, as a member fetches 144 batches ahead
and new runs kept taking the place of those. A light load hides all this.

**Options.**

1. Three special cases: a declined run earns nothing, no run earns from one that was asked for over 500 ms after it, and a lost link retries at once.
2. One rule: a run earns time only from a run that it may be queued behind. That is one that was asked for no later, and only while the run is not declined. A lost link is a way of declining.
   It needs no constant, and makes the claim of 232 true.

**Numbers.** The simulator, ten members on `continent`, 40,000 transactions of 256 bytes a second, links of 1 Gbit/s. Each cell is the p99 of the worst 5 s window in ms, for seeds 1 to 4.
In *swap*, f members are down for a second, and f others crash 2 s after their return. In *roll* all restart, 400 ms apart, and then f crash. In *heels* the others crash while the first f still catch up.

| | swap | roll | heels |
|---|---|---|---|
| before | 719, 2086, 1753, 1478 | 2205, 2220, 1917, 2329 | 992, 893, 1528, 1410 |
| only: a declined run earns nothing | 703, 713, 684, 308 | | |
| only: no time from later runs | 719, 818, 703, 198 | | |
| only: a lost link declines | 719, 2086, 1753, 1478 | | |
| option 1, worst seed | 713 | 814 | 981 |
| option 2 | 703, 713, 684, 308 | 855, 689, 721, 849 | 981, 880, 884, 442 |

Either of the first two parts cures *swap*. Only the second helps against a source that stays silent. The third saves a second when a source crashes, which *swap* never has.
What is left is mostly one deadline, which [692](692-give-up-a-view-without-voters.md) is about.

**What f Byzantine members can do.** They can put off a retry only by delivering runs that were asked for earlier, of which there are at most eight, and never for longer than before.
Dropping a link is the same as declining, and is charged in the same way. We feared that quick refusals would now attract every request under load, as they cost their peer little. They did not slow the member.
With three attackers of ten and 20,000 a second, a member that had been down for 3 s confirmed its first transaction after (ms, seeds 1 to 4):

| | before | after |
|---|---|---|
| `refuse-sync` | 487, 2719, 579, 2902 | 487, 526, 579, 830 |
| `silent-source` | 3003, 2710, 2468, 3179 | 1540, 1322, 1255, 2501 |

**Why it is not in.** `a_committee_that_needs_members_which_are_far_behind_recovers_within_the_bound` failed: ten members on 100 Mbit/s, with a load of a third of that. Option 1 had failed it too, and as a
quarter of its seeds miss anyway, we had guessed that this was chance. It is not. Of its five seeds, these miss the bound:

| before | option 2 | only: a declined run earns nothing | the same, and a lost link declines | no time from later runs, and a lost link declines |
|---|---|---|---|---|
| 0 | 5 | 5 | 5 | 5 |

The campaigns did not show it: 300 seeds of each of nine ranges passed, with the rule of 692 too. The heavily loaded range was not finished.

**What to try next.** Each earlier retry does the harm alone, so the endless credit seems to protect a full link. We have not traced why. Our guess is copies: a second attempt asks another peer, and a third asks the
ledger too, whose batches share that link. Count the bytes of copies in those five runs first. A retry that is held back only while the link is really full might serve both cases.

**The code** is in the commit "protocol: retry requests for batches under load", which a later one removes.
