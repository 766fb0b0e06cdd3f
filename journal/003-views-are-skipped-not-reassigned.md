# Dead leaders are skipped by skipping their views

## The problem

With 10 of 31 down, plain rotation spends a third of its views waiting for the dead. The usual cure
is to choose each leader from recent committed blocks. But members at different commit heights then
disagree about who leads, and a public Jolteon with leader reputation was seen to leave 81% of its
load uncommitted that way.

## The options

We reasoned about these, and built only the last.

1. **Leaders from committed history.** Needs a way to converge after every disagreement.
2. **Each member skips those whom it thinks dead.** f liars and one mistaken honest member can then
   end any view, and each such failure gives more members a reason to skip that leader.
3. **The last block names its successor.** One view could be entered by a hand-over and by a TC, with
   two different leaders.
4. **A view's leader is a function of its number alone, and a hand-over jumps over numbers.** Nobody
   can disagree about a leader. Which views to jump is a function of the chain: the leaders of
   views that ended in a TC are benched.

## What we chose

Option 4 (E1 to E3). It needs one more safety rule. The skipped views could still be entered by TCs
and commit something, so a vote for a last block also promises no vote in them (V1). The model checker
finds a fork without that.

We dropped "participation" altogether. A dead member is benched after failing once, and a failure of
a member known to be silent costs one round of timeouts, not a wait. It also covers a liar that takes
part in everything and only fails to lead, which a count of participation would miss. At most f are
benched, so at least f+1 honest members stay in the rotation.

The lead goes round in strides of 13, because operators number neighbours alike, and neighbours fail
together. In order, ten consecutive dead leaders would be ten rounds of timeouts in one gap.

Both have changed since: the order is drawn by lot (journal 067), and the dead are passed over (journal 065).

## What it costs

Each dead member still costs one round of timeouts, about 35 ms on the continent, the first time that
its turn comes and then once in eight rotations. With ten killed under load, the longest gap was
113 ms; with ten frozen, 344 ms, most of it the 300 ms that it takes to call a peer silent (journal 009).

## What we got wrong

- We thought of T2 and T3 (when a member may time out) as rules of speed. The model checker showed
  that they are rules of safety: a timeout for a view that has not begun, forgotten in a wipe, can
  fork the chain.
- Skipping at once has no pace. The simulator found a committee, all of it retiring, that spun through
  600 views a second. Now a member skips at once only until n views in a row have failed.
