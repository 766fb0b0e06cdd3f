# A member with a wrong clock goes by a quorum's

## The problem

A member voted only for blocks whose log time suited its own clock, and gave its own blocks its own
clock's time. So one whose clock was seconds out could not vote, and as a leader it proposed blocks that
nobody would vote for. It answered pings, so everyone waited out a timeout. On 31 machines the audit put
ten clocks out, three of those members led in a row, and p99 was 1.8 s (journal 050). "A wrong clock costs
only that member" was not true.

Our own tests had missed it. The simulator asked only that a committee recovers from wrong clocks, not how
fast it is meanwhile, and the one trial with real processes had a single wrong clock, and judged no waits.

## The options

We reasoned about these, and built the last.

1. **Voters time out at once on an untimely block.** It still costs a round of timeouts, and the member
   still cannot vote. A voter that was paused sees every block as untimely.
2. **A member that sees log time far from its clock says that it cannot lead.** It learns that only from
   the next block, which may be its own. It cannot tell a wrong clock from a backlog.
3. **Everyone goes by the median of all clocks.** Then f liars and one wrong clock move everybody, and log
   time never comes back.
4. **A member keeps its own clock, unless a whole quorum of others contradict it on the same side** (T5).

## What we chose

Option 4. A member that is one of at most f faults always has a quorum of right clocks around it. And a
quorum could set log time anyway, so liars gain nothing.

Peers' clocks are kept against the *steady* clock. So when the wall clock jumps, the member knows in the
same step, before it can propose a wrong time. Only answers that came within 500 ms count: after a pause
everything in the sockets is old, and a one-way reading would make a right clock look fast.

It costs each member 60 small messages a second, of about 4,000 writes at peak.

In the story `wrong_clocks_cost_no_view`, two of seven clocks are out by 4 s to an hour, and no view fails.
None did on 31 machines either, when [the audit](050-audit-from-the-documents-alone.md#what-the-repeat-showed) was repeated.

## What it does not do

With f members down, a wrong clock has only 2f others to go by, and is left alone. We thought of accepting
2f, which would keep that committee running. But with four members, one liar and one wrong clock could then
put log time an hour ahead for good. A stop that ends when the clock is mended is the smaller harm.
