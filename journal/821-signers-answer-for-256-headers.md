# 821. Signers answer for 256 headers

Evidence could name an honest member that had started midway ([710](710-a-review-of-the-history-bound-and-the-changed-tests.md)). A Byzantine quorum certifies an invalid history, the member signs one valid header above it,
and that header then vouches for both sides of the conflict. Entry 710 said that a fix needs new formats. That was wrong. It mattered more now, as every joiner starts midway.

## Options

| option | result |
|---|---|
| Hold a joiner to its epoch's first batch | Chosen, and it took no code. Entering makes Z the tip (N6), and an empty log starts no later than just after its tip (R9). No voucher crosses an epoch. A joiner that is later than all copies of those batches must empty its directory, and then counts as having lost its disk. |
| Limit a voucher by log time | The member has a whole lifetime of batches already. But an invalid history can give an unseen header any log time, so this limits nothing. Only the height is fixed, by the place in the history tree. |
| Limit a voucher by height, and start that much earlier | Chosen. No member of any version holds over 200 uncertified batches (R8), so none has made a longer voucher, and every genuine proof still verifies. |

Looking for other ways into the unseen history, we found a second. An opening (A3) is also shown by a path. An unseen header whose view is too high, and which has no TC, passes for the opening,
and names a member that rightly abandoned an early share. So openings have the same limit. Clients already use the opening's own batch as the rival, unless it is uncertified, and then it is near.

## What is left

Members must keep those 256 batches for each other. An idle committee makes one a second, so with the default lifetime of 300 s they nearly always did. A lifetime of a few seconds is chosen to keep little history,
as our tests of pruning and of midway starts do. Most of their runs are shorter than 256 batches, and would never prune or start midway again. So the rule applies from a lifetime of 256 s, and below that the bug remains a known issue.
Lifting that exception is one line, and then much longer runs for all those tests.

## Evidence across epochs

We planned to name the later signers when one id has positions in two epochs. That is unsound: retired keys can certify a transaction below their closing header after the next committee has sequenced it honestly.
A path from the older header into the later one's history would not be enough either, for a joiner that has not seen that header. So such a pair [names nobody](../docs/spec/epochs.md#evidence-across-epochs).

We also found that no opening could be an epoch's first header, as verifiers checked its parent against the same committee. An abandoned early certificate there would have named nobody. All three verifiers now allow a closing header as the parent.
