# 622. A status says only what its evidence shows

**The problem.** Four answers claimed more than their server knew. Three known issues' tests and the audit's list of exceptions showed them.

| answer | what it went by | what it goes by now |
|---|---|---|
| `expired` | Log time, or the last round's close, which a wrong clock may have put an hour ahead for good | The server's own clock too. Otherwise it is `clock_ahead`, with the time. |
| `pruned` | Log time, if the member had not heard of the round from the ledger | The close in the member's own checkpoint |
| healthy | That the member may vote from the next view on | That it votes in this one |
| a played fault | That the runner had reached the row | That the row hit somebody |

**Why not take the transaction?** After the clock is put right, the bytes that `clock_ahead` refuses are valid by the true time. Taking them would change S5, W5 and G18, and let a stranger pin ids for as long as the clock was wrong.
So the three known issues stay, as halts with a true answer. A ledger-only transaction that is dated by the time in the refusal gets its slot at once.

**A margin on members.** A waiter expires just as log time passes its expiry, and log time is the leader's clock. With no margin, any member whose clock is a millisecond behind would say `clock_ahead` in normal running.
So it allows the 2 s by which voters let log time lead. The ledger has one clock, and needs none.

**Health.** A member also abstains between its timeout and the next view, usually for one round trip, and is then not ready either. We kept that, as it is true, and one rule is simpler than two.
A rolling restart takes up to a term more for each member, and no longer fails a view. The fault runners count `abstaining` as ready. Otherwise each restart would have excused slow answers for 10 s longer.

**Rows that hit nobody.** A `kill` of a dead process and a `pause` of a paused one counted as hits, so those were changed too.
