# 2880. Fewer copies on the disk

## The problem

With [fewer copies](../docs/operate/copies.md), a member votes with some bundles and the manifests of the rest. The store could keep a batch with bare parts only together with its certificate ([2482](2482-keep-batches-with-bare-parts.md)), and a block only whole.
A member must also keep every payload that it has claimed, and must get those again if it may have lost its disk.

## Decisions

No losing option was built. Each lost for the reason given.

| question | chosen | instead of |
|---|---|---|
| Payloads that come after the vote | A further body with a key of its own. The batch then writes all its payloads again. | A batch that refers to several bodies. Pruning, look-ups and repair all assume one blob, and only blocks for which the member stepped in pay twice. |
| | | Later records (W27) at the certificate. A member that leaves its epoch hands over no blocks, and a start drops later records above the certified log. |
| When a claim may still grow | Until the batch is given to the index | Until the commit, by the caller's word. Now the claim is read from what was written, so it cannot be false. |
| What a member asks for when it is behind | Always bare parts, for such an epoch | Whole batches first. Under a high load no peer has one, so each run would fail once. |
| Where a batch is marked as owed | The highest bit of the count in its reference | Its blob, as a start would read 800 kB for each unsettled batch. Or a record of its own, which can be lost alone. |
| Where owed payloads go | A later record in the log | A replacement file. A start reads each of those whole. |
| A member in standby | Whole batches from feeds, as before | Bare parts. So a joiner needs a link that carries the whole load. |

## What we got wrong

The simulator's count of copies found the first and the third, and the second followed from the first.

- **A member that was behind when its epoch closed dropped the payloads that it had claimed.** The next epoch's replica had no blocks of the last. It now keeps them until its log has passed them (S9).
- **Such a member could also be needed, and never be asked.** If it has left, it takes only whole batches, which nobody could put together without it. It now serves its blocks (W31).
- **A member said that it was ready before its batches were on disk**, in any network. A sync of the safety state alone took the number that the start was waiting for.
- **Owed batches came too slowly**: 17 to 53 a second with three at a time, each charged as 64 kB, while a busy log makes 33. Up to 16 are now open, within 16 MiB. We have not timed that.

## What was not worth doing

On 31 machines at 600,000 a second, deriving took 12.5 ms a block and indexing 8.5. Neither is on a confirmation's path, as deriving ends before the QC. A sync of the log took 4.2 ms, of which copying and checksums were about 0.5 by the profile. We left all three alone.

Each member did read 800 kB of ids for every batch, only to tell its poster which parts it had. That answer now comes from memory, and a part is served without a copy. The gain was not measured by itself.
