# An outside check of archives, followers' proofs and Ethereum

## The problem

Pruning by an archive, `ledger restore`, followers that serve settlement and the contract had only their authors' tests. A model that wrote none of that code listed their promises
(D96 to D112 of [the promises](../docs/promises.md)), and extended the audit from the specifications.

## How the audit sees them

| question | choice |
|---|---|
| Is the archive whole? | The audit reads the objects with a parser of its own. `archive verify` is code under test. |
| Did anyone prune too soon? | The player looks at the archive four times a second, and logs how far it reaches. Statuses and the ledger's `pruned` are held against that. |
| What has the ledger forgotten? | The recorder's samples were at most a minute or two old, so a new task keeps some of every age. |
| What is final on Ethereum? | The player reads `roundDigest` and `slotOf` at `finalized`, and is the recorder's wallet. An Ethereum client in the audit would have been far more code. |

Seventeen falsified records aim at the six new checks. The runs `archive` and `ethereum` end by falsifying their own.

## What it found at `b206d305`

Neither run lost or moved a confirmation, a receipt or a round.

- **A follower that was behind said `not_found`** on its settlement port, of what had settled minutes before: 175 times in `ethereum`, after a wipe and after a pause.
- **A ledger that prunes said `expired`** when a settled transaction was forced again: 104 times in `archive`.
- A follower reads a chunk back at its retention, but deletes it only below the history bound. One that the store lost in between was pruned unrepaired.

## What went wrong in the check

- `archive_loses_chunks` first deleted the archive's newest chunks. After an outage those were 40 s old, and the follower and the ledger had already verified them, so three checks failed through no fault of the ledger.
  It now stalls the ledger, and deletes chunks that are not yet due.
- In a first trial, every node lacked an event of a finalized round for good, after anvil had been reorganised while it mined. We suspect anvil, and could not repeat it. The episode now stops mining first, and fails if a finalized event changes.
