# A transaction may name the one that it follows

## The problem

D7 promised that a stream's transactions get their positions in the order sent. The first copy of a transaction gets the position, whichever
lane carries it, so the promise held only while there was one copy. We knew that one Byzantine member could break it, by copying a stream into its lane backwards.
It turned out to need no faulty member. A Python client alternated orders and their cancellations, 2,000 a second for 25 s, while four members were
each stopped and started twice, as the runbook says. Of 50,000, 53 came late, and two cancellations came before their orders.

## Options

| option | verdict |
|---|---|
| Keep the order of sending, with more care in the SDKs | Impossible. Two lanes with the same transactions in opposite orders look alike, whichever member is honest. |
| A stream and a number, which must be above the last | One member censors a stream by sending its newest first. |
| A stream and a number, which must be exactly the next | Needs a table of streams in every checkpoint, join and epoch. |
| Leave it to applications | What we had. Every application needs the code, and the guides still suggested an order. |
| **Name the predecessor's id (S6)** | Chosen. The index of ids already has the answer, in memory. It costs 40 bytes and one look-up. |

Only the last was built. A copy that comes early claims nothing, so copies can neither reorder nor censor. The id is at the start of the payload's field, under the
new flags 6, so ids, signatures, proofs and every old vector are unchanged. An ordered transaction is committee-only, so the ledger needs no new rule.

## What we guessed wrong

**"The predecessor must be unexpired" was not enough.** Ids are compared by the second of their expiry, and a sender may name any millisecond. It could name an id
that had expired at 1,100 ms as one that expires at 1,999. A member that had forgotten the id and one that had not then derived different headers, so any client could halt
members. The rule now wants the whole second unexpired. A unit test of `derive.rs` holds that case, and the model's `PredecessorUnexpired` shows that the expiry is needed at all.

**A refusal must hold back its successors.** D7 also promised that it does not. The committee cannot tell a refused predecessor from one that is on its way, so D7 changed.

**A lane that is overtaken after a restart** has transactions that never had their turn. The first draft refused the ordered ones among them as `out_of_order`, which could be false. They are now sent again.

## Evidence

- The scenario of the known issue still reorders an unsigned stream, and keeps a signed one.
- `larkspur-sim campaign --from 36000000000 --seeds 500 --any-paths`: no failure. With the check of the predecessor removed, or the check of its expiry, the first seed fails.
- The audit's small run under faults, with chains sent backwards and with gaps: no violation. Its mutations of the order and of `out_of_order` are caught.

## What is left

Older readers refuse flags 6, and stop at the first batch with one. There is no switch that keeps such transactions out until all have upgraded.
A member that adopts a certified batch checks the predecessor's expiry, but not its position, and neither does the ledger. More than f faulty members can therefore break an order.
