# Attack the last fixes to fetching and to handovers

## The problem

Nobody had attacked the fixes of [journal 181](181-attack-the-windows-of-open-requests.md), the narrower rule for the block that opens a view (E5), or the dropping of old order votes.
A reader who had written none of that code wrote three attackers. All figures are from the simulator, with 4, 7 and 10 members. No run halted for good.

## What did harm

**Answers that are wasted on false blocks (`wasted-answers`) broke the bound.** A leader names the same 15 bundles of 128 KiB in 14 false blocks, one in each round trip. Each honest answer
fills a block that the victim has left behind, but its sender counts as asked (L7). When the real block commits, only the attackers are left to ask, and each takes one bundle in a deadline.
In all 12 runs certificates stopped for 2.5 to 4.7 s, where the bound allows 1.1 to 1.4. The attacker's timing suits delays of 10 to 13 ms.

1. *Count a peer that has answered as not asked.* Attackers that answer uselessly could then take every first request. Not built.
2. *Start afresh when another block needs the item, and when that block commits.* The longest wait in the same 12 runs was then 0.7 s, and no honest leader lost its view.

**Timeouts that come late (`late-timeout`).** This is `lone-commit`, but the f members time out only as the next leader gets the QC. It discarded their timeouts, stayed idle, and lost its view:
seven times in 40 s at each size. If the attacker also held its last block back, clients waited up to 1.25 s, within the bound. A leader now remembers timeouts for a view that has ended,
and none lost its view in 15 runs.

## What did no harm

- The third attacker made a victim ask for a block's bundles before anyone held them, for 0.2 to 1.2 s. In 30 runs no client waited more than 0.9 s, and no honest leader lost its view.
- A member's syncs took up to 6 s while every leader handed over at once. In six runs 5,170 old order votes were dropped, and no promise was broken.

## What only reading covered

- A guess that was made just before a bundle reached its holder stays open for a deadline, and that holder is not asked again meanwhile. If the next honest leader names that bundle, it may lose its view.
- A holder that drops a request for lack of serving tokens (F4) counts as asked, so that item can still wait for an attacker's window.
