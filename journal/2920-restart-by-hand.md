# Operators close the epoch by hand after a disaster

**Problem.** Three disasters stopped a network for good: a quorum of old disks, a quorum of lost disks, and a batch that every holder had lost. Each had a test that was expected to fail. Forced withdrawals stayed final and were never executed. With fewer copies, the third takes only `copies` disks.

## Options

| option | verdict |
|---|---|
| The ledger closes the segment after a long silence | A committee that is cut off from the ledger looks the same, so settlement would contradict it with no faulty member. |
| A council, or fewer keys than a quorum | Either could contradict a sound committee. |
| A flag that lets recovering members vote again | Forgotten shares stay valid in that epoch, and nothing records that it happened. |
| **A quorum of operators certify an ordinary closing header** | Chosen. No proof, protocol or ledger changes. [The rules](../docs/spec/restart.md). |

These were reasoned, and only the last was built.

## What we guessed wrong

- **"A member has lost if its safety state has the next header, and its disks lack the batch."** A sound member looks like that after a mere kill, as an early share waits only for the safety state (D2). With f Byzantine members, one such member made f+1 declarations. The model breaks with four members (`--without unsynced-is-no-loss`). A loss now needs proof that the batch had been synced, which the safety state already has: it lets a header's digest go only then (A5).
- **"A quorum that lacks the batch proves that more than f have lost it."** True with a quorum of copies. With 12 of 31, 19 members never held a payload, and two Byzantine holders complete that quorum. So a bare part is no loss. Neither is an owed one, as every restarted member owes.
  The price: a holder that lost its disk, recovered and still owes the batch shows no loss, and its operator must move the disk aside. A note on the disk could tell, but would be one more hidden state.
- **"A filler's salt is its running index."** The filler key is public, so anyone could have sequenced a guessed filler before the disaster, and the ledger would then refuse the bridge for good. The salt now includes the digest of the window's last round.
- **A seal must count as a loss.** Otherwise a late post of the lost batch leaves a quorum sealed and nobody able to declare, and the network is dead.
- **"Followers follow unaided."** In the first run under load, a follower had one batch that the ledger lacked, and stopped with `broken_chain` when the bridge replaced it. Followers now post while a window is open.
- **"The first notice counts" as a rule** would have made a lost plan file fatal. It is now a guard that a flag lifts, as safety rests on the seal. A replayed notice could make an ended window look open, so only a plan's first notice counts.
- A window that is measured only in time can be used up by an outage of the ledger. It counts rounds too.

## Waits present by themselves

The options were an error from each wait, a callback, and presenting. An error breaks programs that would otherwise get their proof, and a callback helps only programs that are changed. A presentation costs its holder nothing on the stand-in and shows only what the log would, so waits present, and warn.
They read rounds only once three have closed beyond the settled head. On a healthy network a client's waits together add one status request a second.
