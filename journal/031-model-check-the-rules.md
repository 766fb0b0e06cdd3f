# Model-check the rules, with the liar left implicit

## The problem

Our voting rules are not Jolteon's. A view holds a chain of blocks, a last block hands over and
skips views, a TC mixes timeouts of different views, an order vote counts for lower heights, and a
wiped member recovers by a marker. All we had was an argument on paper. The segment rules had less.
The simulator samples runs, and a fork that needs seventeen exact steps may never be drawn.

## Options

- TLA+. It needs Java in CI, and a second language. Not built.
- The real `Core` under stateright. Its state holds timers, bundles and signatures, and cannot be
  hashed small. Not built.
- The rules restated in a few hundred lines, under stateright. Built, as `crates/model`.

The price is that model and member can drift apart. Only the simulator runs the real code.

## Making it small

The liar has no state: it has signed everything, leads every view and runs the network. So two
honest votes are a QC. Messages are sets that only grow, and members are interchangeable.

That was not enough. So a message that adds nothing is never sent, and what a quorum has said is
credited to everyone. Times are for six threads on a shared machine.

| views, blocks, wipes | states before | states after |
|---|---|---|
| 3, 2, 1 | 517,242 | 109,026 |
| 3, 3, 0 | 7,207,809 in 11 s | 704,347 in 1.6 s |
| 3, 3, 1 | not done after 40 s | 3,092,893 in 6.6 s |

## What it found

No fork, and no broken promise. Each row is exhaustive, and is
`cargo run -p larkspur-model -- ARGUMENTS`. The tests run those marked *.

| arguments | states |
|---|---|
| `voting --views 3 --blocks 3 --wipes 1` * | 3,092,893 |
| `voting --views 3 --blocks 3 --wipes 2` | 9,761,645 |
| `voting --views 4 --blocks 3 --wipes 1` | 23,061,847 |
| `voting --views 3 --blocks 4 --wipes 1` | 62,056,994 (four minutes on four threads) |
| `segments --rounds 2 --ticks 5` * | 2,401,381 |
| `segments --rounds 3 --ticks 5` | 9,423,197 |
| `segments --rounds 2 --ticks 4 --liars` * | 132,075 |
| `segments --rounds 3 --ticks 5 --liars` | 1,878,043 |

**The specification was wrong about which rules are for safety.** It said that those lettered T
decide only speed, and `signer.rs` said that it was safe whatever the rest of the member did. But
let a member give up view 2 before that view has begun. It is wiped, recovers by a marker in view 1,
and order-votes in view 2. Its forgotten timeout then makes a TC that hides the commit. Add
`--without time-out-only-begun-views` to the first row to see the steps. The code never did this,
but it is a tempting way to skip a dead leader early. T2 is for safety too. Both texts now say so.

**Agreement survives a liar and a wiped member at once**, within these bounds, although that is
two faults among four. Progress does not, so a wiped member still counts toward f.

**23 of the 28 voting rules are each needed, and 26 of the 28 segment rules.** These are not:

| rule | why it stays |
|---|---|
| B1: views never fall | V1 to V3 let no such block get a QC. B1 refuses it earlier. |
| V3: the parent is from an earlier view | B1 and V2 imply it. It lets `signer.rs` be read alone. |
| V6: a timeout covers the view last voted in | It is harmless, as the member has left the views before that one. |
| R3: the marker has committed; and R3: its QC is recorded | Either is enough. Without both there is a fork. |
| G8: no expiry more than a lifetime ahead | G11 would move the round's close up to cover it, and the committee could not absorb the round until then. |
| G9: a settled transaction takes no slot | The slot would be void, and wasted. |

Five rules matter only once a disk is lost. One of them looks like part of ordinary voting: V1's
"never in a view given up".

## Wrong guesses

- We asked the model to reach "a block commits with no QC of its own". It cannot. A block with a QC
  has f+1 honest votes on every ancestor, and with the liar's those make QCs too.
- With a lifetime of one tick, R4's margin of a lifetime seemed needless. It takes two ticks to show.

## What it does not cover

Larger committees, liveness, torn writes, a rollback that goes unnoticed (that member is the liar),
and certification. The ledger is honest throughout.
