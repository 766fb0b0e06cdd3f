# The lead changes hands without a gap

## The problem

With ten down, a second without a hand-over had a p99 of about 205 ms, and one with a hand-over 230 to
290 (journal 001). In the simulator, a term of 30 s in place of 1 s took p99 from 237 to 200 ms. So hand-overs
set the p99, in two ways:

- The next leader waited for the last block's QC. That left a round trip between two blocks, in place of 32 ms.
- Each dead member's first turn ended in a round of timeouts. Ten of those fall in the first 21 s.

## The options

1. **A long term.** It needs no code, but the term is also how long a liar can censor a lane or lead slowly.
2. **Time out ahead on a leader known to be dead.** T3 forbids that, for safety. Not built.
3. **Vote in the new view before its QC.** That changes the lock, and R3's argument. Not built.
4. **The leader passes over members that it finds down** (E3). They take room on the bench, so at most f are skipped.
5. **The next leader proposes on seeing the last block** (E4). Voters set its blocks aside until the QC.

We kept 4 and 5. Neither changes a voting rule: the model already let a last block name any later view.

Each against its parent, alternately, on the machine of journal 074, with
`larkspur bench --topology continent --down 10 --down-region 1 --seconds 20 --round-seconds 2`:

| | p99 of the parent, ms | p99 with it | failed views |
|---|---|---|---|
| "Pass over a leader that is down" | 333, 312, 318, 310 | 285, 281, 279, 281 | 7 or 8, then none |
| "Let the next leader propose before the QC" | 286, 283, 284, 287 | 261, 263, 260, 261 | none |

p50 stayed at 214 to 220 ms, and CPU within 1%. In the simulator the same steps gave 237, 220 and 201 ms,
which is what the long term gave. `larkspur-sim outages` plays those cases, with slightly slower disks. On 31
machines, every second but the first now has a p99 of 225 to 258 ms with region 1 or 2 down.

We also simulated sending a bundle with any broadcast, however soon after the last. It gained 3 ms, and
doubles the bundles. We left it.

## What we got wrong

A hostile reading found that both made the worst case worse. `crates/sim/tests/leading.rs` has the stories.

- We let a leader pass over any number, as the bench bounds them. But by V1 a vote for a last block gives
  up every view that it skips, so one liar could make ten views fail, for 9 s. It is now three members at most.
  That is still a price. Three real liars of ten caused a gap of 2 s that way. In seed 363598, at `89d0630`, they chained
  their turns until patience had grown to 5.5 s a view, and nothing was confirmed for 30 s.
- When a last block got no QC, the next leader started afresh, and then took up its own early blocks again.
  That cost a second timeout, with no liar at all.

The first view usually fails, as its leader is still starting. That put an honest member on the bench, and
left no room for the tenth dead one. Views before the first block now bench nobody.
