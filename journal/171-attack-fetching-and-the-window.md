# Attack fetching and the window

## The problem

Fetching, the lanes' shares and optimism were rewritten after [journal 163](163-attack-the-built-liveness-rules.md), and its last fix had not been attacked.
A reader who had written none of that code wrote eight new attackers. All figures are from single runs of the simulator, at 1 Gbit/s where links are limited, unless stated.

## What did harm

**Answers for the wrong block (`crossed-answers`) halted the committee for good.** A Byzantine leader names one withheld bundle in two blocks. A victim asks f+2 peers
for it on behalf of the false block, and learns of the real one while their answers are on the way. They complete the false block. A peer that had answered still counted as asked, so the victim
never asked again. The attackers then withheld their shares, and no certificate formed, with 4, 7, 13 or 31 members. The attacker's timing suits delays of 20 ms only.

1. *Forget that the item was missing on each answer.* An attacker could then restart the wait for more copies for ever. Not built.
2. *Count a peer as asked only while its request is open.* **Chosen.** A peer whose answers are useless is asked again, but such peers take at most f of the f+2 requests.
   Under `useless-answers,abstain,instant-handover` with 31 members, p50 and p99 were 384 and 473 ms before, and 359 and 453 ms after.

**A commit that only the next leader sees (`lone-commit`).** Attackers make f members time out, and send their order votes for a last block to the next leader alone. It inherits nothing uncommitted,
so it stays idle, while a bundle of that block is due at all the others. With four members and few transactions, five honest leaders lost their views in 40 s. A leader now always
opens its view with a block (E5), and none does.

## What is still open

- **Much that becomes due at once (`stockpile`).** f+1 honest members acknowledge a full allowance of every Byzantine lane, and the attackers add their acknowledgements only then. With 31 members that is about
  17 blocks. Step 4 of [the proof](../docs/spec/liveness.md) has a leader propose all that is due within β, and Φ covers 8 blocks. Nine honest leaders in a row lost their views in 14 s, with a p99 of 429 ms.
  With 13 members the backoff ended that after six, and the longest wait in 90 s was 920 ms. At 40,000 a second and 31 members, all was confirmed, within 593 ms. With unlimited links it does nothing.
- **Bundles that never get a quorum (`stranded-bundles`).** The first bundle of an incarnation needs no allowance (L4), and all that a member has acknowledged counts as load in flight. So attackers can hold
  the window open. With 13 members at 300 Mbit/s and twice their capacity offered, a light client's p50 and p99 went from 219 and 274 ms to 758 and 1,117. Counting only available bundles gave 219 and 594,
  but 44,000 a second instead of 58,000. At 40,000 a second the attack did nothing.
- At 300 Mbit/s, 13 members and 40,000 a second, `halves,abstain,instant-handover` cost six honest leaders their views, and gave a p99 of 1.2 s. Nothing was refused.

## What did no harm

None of these cost an honest leader its view.

| attack, with `abstain` and `instant-handover` | members | p50, p99 in ms |
|---|---|---|
| `thinly-held`: f false holders and three honest ones (L8); two and six did no more with 19 members | 31 | 221, 393 |
| `greedy-requests`, at 40,000 a second (F4) | 13 | 230, 273 |
| `false-queue,halves`, at 40,000 a second (L6) | 13 | 239, 298 |

## What only reading covered

- A guess that expires counts against an honest peer's speed, so a Byzantine leader can spoil the ranking. That costs a quarter of a deadline, once for each liar.
- False acknowledgements cannot make a bundle available without one honest report, and so a real quorum.
- No way was found to have an honest member throttled, or its bucket for serving emptied, by what others send.
