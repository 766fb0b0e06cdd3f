# Sign early, with the order vote

## The problem

A certificate took three rounds after the proposal: votes, order votes and shares. On 31 machines those were 84 ms of a median of 158. The third
round decides nothing: once a quorum has order-voted, the block is committed. So a share can travel with the order vote.

The difficulty is P7. It rested on an honest member signing one header a height. A member that signs before the commit must sometimes sign a
second, when the view fails, and evidence must still never name it. [The specification](../docs/spec/safety.md#early-certificates) has the rules
(B7, C7 to C10, A1 to A3) and the proofs. This entry has the choices.

## Does a view's first block have to commit first?

The first design gave no early share in a view until its first block had committed. Leaders change every 10 s, so about 1% of transactions
would have waited for a final certificate, and they would have set p99.

The wait is needed because a view that a TC opens can lose to an *earlier* view. View 2 opens beside a block of view 1 that has a QC, and gets a QC itself.
The TC for view 2 misses that, and view 3 commits the block of view 1. A member that signed early in view 2 now meets a rival of view 1, which
it can sign only at the risk of being framed. The model finds this in 14 steps (`--without no-tentative-tc`).

A handover cannot lose in that way, with or without a skip: once the last block has a QC, no earlier view has a higher one. So only a block that contains a TC
waits. The price is that tentative headers may be of several views, so C9 must compare the TC with the view of the *last* of them. With the first, three Byzantine
members frame the fourth (`--without tc-gives-up-last-view`).

## When is a share abandoned?

On seeing a TC, a higher QC, or a commit? We chose the commit. The rival is then part of the member's one committed chain, so all that it signs later
extends the rival, and each abandoned share has one header that excuses it. That is why A3 needs a single opening, however many views lie between the two certificates. It costs
nothing, as the new view must wait for that commit anyway.

## What does the opening have to show?

A first version of A3 asked for a *certified* opening that cuts the early certificate off, at or below its height. It names nobody if Byzantine members withhold their
final shares for the opening, or if the fork lies inside the early certificate's own view. So A3 takes the opening from the rival's history, and
asks only that it leaves the view. The two certificates supply the contradiction.

The TC is in the checkpoint, and has no hash of its own in the header. The ledger checks a batch's checkpoint against its header, so whatever settles can be opened.

## Designs that fail

The last column is the planted bug that the [model](173-model-blame-with-one-honest-member.md) catches: the model, and the rule that `--without` leaves out.

| design | why it fails | planted as |
|---|---|---|
| Two bare certificates name the culprits | An honest member that rightly abandoned one is in both. | `evidence`, `two-certificates-are-not-enough` |
| Each share signs how its own view was opened | The lie opens view 2, and the rival comes from view 3, opened innocently. | `evidence`, `opening-of-the-next-view` |
| One header a height, for ever | One member signs, the TC misses it, and a rival commits. That member can never sign again, and a Byzantine one falls silent. | `voting`, `abandon` |
| One tag for both kinds of share | An abandoned share counts as final, and frames its signer. | `evidence`, `two-tags` |
| An early share after a timeout | One Byzantine member breaks P1. | both, `no-early-share-after-timeout` |
| An early share for whatever has committed | A member that learnt of the commit from others (V9) may time out with a lower QC, and A2 names it. | both, `record-before-early-share` |
| Early certificates vouch for earlier headers | The signer may have given up their views, and A2 names it. | `evidence`, `no-early-vouchers` |
| Tentative headers are kept in memory | After a crash the member signs a rival in the same view. | `evidence`, `tentative-on-disk` |
| Whoever signed an epoch's last header and a header beside it is named | The other may be an early share that was rightly abandoned. | `evidence`, `closing-is-no-exception` |
| Skip the height of an abandoned share | If it was certified after all, its transactions lose their positions. | not planted: the models have no positions |
| Headers list waivers of abandoned shares, signed by a quorum | It keeps P7 for early certificates, but the list must expire, which frames honest members. | not planted: the models have no time |
| A voter may use any TC for the view before, as V3 once said | A leader commits a block with a false TC, and every member with a tentative header halts (C9). | not planted: a modelled block's TC is the voter's |

## What we gave up

If a whole quorum is Byzantine, signs a rival whose chain it never publishes, and stops settlement, the holder of an early certificate can prove the conflict and can name nobody.
With final certificates that cannot happen. A client that minds asks for a final one.
