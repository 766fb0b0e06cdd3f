# Sign early in the replica

## The problem

[Journal 172](172-sign-early-with-the-order-vote.md) has the rules. A member must also have the header ready when the QC arrives, or its early share
misses the order vote's sync. And it must not let a leader make it derive rival blocks without end.

## What we chose

- **`Safety` picks the chain.** It derives along the highest QC's ancestors, and on along the blocks that the member has voted for. Both change only when a rank rises.
  Nothing derived is on disk. After a restart the member derives it again, and the signer knows the digests.
- **An early share is a message of its own**, with the same sync and the same write as the order vote if the verdicts are in. If they are late it
  gets a later sync, and the order vote does not wait.
- **A claim about signatures no longer waits** for another message to travel with, except for a vote that is being synced.
- **A member adds early shares up only for batches that take from its own lane.** Nobody else's clients wait there.
- **An early batch passes the gateway without moving its head.** Whoever it misses, such as a resubmission, is met by the final one.
  A look-up that finds nothing first waits until all that the member has confirmed early is final. So it never denies its own answer, and one call upgrades it.

## What it gains

`larkspur-sim outages`: 31 members on one continent, for 30 s, at p50/p99 in ms. A simulated sync takes 1 ms on average, and the model that led us here allowed 5.

| down | before | final | early | early, `--spare-checkers 5` |
|---|---|---|---|---|
| none | 142/177 | 142/178 | 126/174 | 118/161 |
| ten, region 0 | 152/191 | 151/179 | 121/167 | 122/169 |
| ten, region 1 | 177/245 | 178/255 | 140/201 | 138/198 |
| ten, region 2 | 173/207 | 173/245 | 129/196 | 131/199 |
| ten, region 3 | 154/206 | 155/212 | 122/172 | 122/174 |

With ten down the median gains 31 to 44 ms, where the model said 35 to 49. With all up it gains 16, where the model said 24.

### The verdicts are the limit

A QC needs 21 of 31 members, which three regions can supply. A lane's verdict needs 11 of its 13 checkers, who sit in all four, and a header needs every lane's. So it waits for the farthest region.
With 16 checkers three regions are nearly always enough, and the gain is the model's. If everyone checked, it would be 1 ms more.

That has each member check half of all signatures in place of 39%, which is 0.2 µs a transaction with AVX-512 IFMA and about 1.2 without. We left the default at
two spare checkers, until real machines have weighed one against the other. Two designs would cost no CPU, and neither is built: checking each bundle when it arrives, with claims by bundle; and choosing the
checkers among the signers of the leader's last QC.

## What it costs

One more BLS signature and one more pairing a block, at each member that has clients in it: 0.2 and up to 1.4 ms on a busy machine. At 40,000 a second that is about 1 µs a transaction.

We meant to pay for it with sparse final certificates, and have not. A height without its own would be vouched for by a later one, and such a pre-confirmation is over 1 KiB. Every look-up, feed and upgrade
would get those. Verifying each final certificate together with the next early one should save half of the cost, but would delay it by half a block.

Attackers can take the gain away. With ten members that send no checks, `larkspur-sim attacks --seconds 15 --gap-ms 4 abstain` has a median of 146 ms, against 152 before, as members step in for them only at the commit (K3).

## What we got wrong

- A derived batch could outlive its block's contents, which a change of view may drop. The commit would then have written an incomplete body. It now waits for them again.
- While the highest QC's block was missing, a member could derive a dead chain at every step. It now derives nothing ahead until the gap is filled.
- A share names no network by itself. Shown one that its key had made elsewhere, a member took its disk for an old one (R2). It now checks the header first.
- The oracle first knew an early certificate's block by the votes for it, and reported it lost when every voter had crashed between writing it and voting. It now goes by what was written.
