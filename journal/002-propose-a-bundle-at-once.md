# A leader proposes a bundle as soon as it has it

## The problem

If a leader names a bundle that the voters lack, they must fetch it, and every later block waits. The
careful way is to propose only what f+1 members say they hold. That costs a message delay, and messages.

## The options

The careful way is the commit "Try proposing a bundle only once f others hold it". Members tell the
leader, and the next one, how far they hold each lane, at most every 4 ms. They say so before syncing,
which flatters it.

31 four-core machines, `continent`, 40,000 a second, 15 s runs played alternately. p50/p99 in ms.

| | all up | 10 down | CPU a transaction | writes a second |
|---|---|---|---|---|
| at once | 157/242\*, 139/195, 138/179 | 180/263, 180/372 | 10.7 µs | 6,000 |
| once f+1 hold it | 148/200, 147/188, 147/184 | 193/304, 193/290 | 11.1–11.5 µs | 6,440 |

\* The machines had just started, and some of their links were not up.

## What we chose

At once. It is 8 ms faster at p50 with all up, and 13 ms with ten down; the p99s overlap. A bundle goes
straight from its member to everyone, so it nearly always arrives before the proposal, which went by
way of the leader.

The careful way does not buy what it seems to. The f who say that they hold a bundle can be the liars,
so a withholding lane forces a fetch either way. What helps is L5: a member that had to fetch a bundle,
and never got it from its own member, holds that lane back when it leads. That is first-hand knowledge,
so no liar can use it to frame an honest lane.

Two things follow from proposing at once. A bundle needs its member's signature, so that a leader cannot
make one up; only the leader, and whoever has to fetch it, checks that. And a bundle is written to disk
only with the vote for its block, so a lane that is never proposed costs no disk.
