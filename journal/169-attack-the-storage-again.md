# Attack the storage again

## The problem

[167](167-keep-the-last-expiry-with-the-header.md) and [168](168-sign-only-from-the-directory-that-set-up-made.md) had been attacked only by their author, and nearly idle.
This attack was written by someone else, from [the promises](../docs/promises.md), the rules of storage and of the ledger, and the threat model.

## The attack

Four members, a follower and the ledger ran as processes, at 3,000 transactions a second, with lifetimes of 12 s and a retention of 1 to 5 s. Their files were deleted, cut, zeroed,
flipped, swapped and put back from old copies, while they ran or after `kill -9`. The ledger also lost its whole store, was struck again during repairs, and was started on old copies of its directory.

Beside the load, clients submitted, forced, looked up and asked for absence, and recorded every answer and every round. The record had to show one position and one slot for an id, one id for a
position, one version of a round, and no denial of what had a position. After each strike a new payment had to settle and forcing had to work within 45 s, and every server had to catch up
within 25 s. At the end a watcher that had kept everything filled the ledger's gaps, and `larkspur check` read the whole log.

The machine was shared, with up to four times as much work as cores, so all times are rough.

| runs | strikes | answers recorded | pre-confirmed, and all settled in place | what failed |
|---|---|---|---|---|
| 9, before or between the fixes | 330 | 247,722 | 4,933,698 | Findings 3 and 4. One member repaired only 14 batches a second, and missed the 25 s. |
| 3, after the last fix | 125 | 111,674 | 1,670,383 | Finding 6. |

Two earlier runs have no verdict on settlement, because of mistakes in the attacker: it did not empty a store that the ledger had rightly refused (W14), and it expected a follower to post. Both seeds were run again.

## What it found

1. **A settled payment was proved dead.** A run of ids that is rebuilt without a damaged batch keeps its id, so an older manifest, which does not list that batch as excluded, vouched for it. It takes
   a damaged run, a damaged batch, and then both manifests stale or lost. We found it by reading, and confirmed it with processes. The run's pages now have a checksum of the list that it was rebuilt with (W14).
   A fuzzer of the store that puts back old files got a denial in 59 of 696 seeds before, and in none of 7,277 after. A new id for the run was the other option, but only the thread for maintenance saves the manifest, and any look-up may rebuild.
2. **A large loss held up settlement.** Each new id was compared with every lost batch, for as long as one of those could hold it. With a million lost batches that took 38 ms an id. They are now sorted by expiry,
   and it takes 0.3 µs. Each then takes 75 bytes of memory instead of 50.
3. **A follower or watcher exited** if one of its own checks read a damaged batch before the repair. The check now waits.
4. **An old copy of the ledger said `not_found` of what had a position**, 8 times, in the moment before a member stopped it. That is unsigned, but needless: look-ups now wait for G22's delay too.
5. **Not fixed: a member that needs a batch which nobody has stays behind for good.** It was away while its peers pruned, and the ledger lost one bit. Setting its log aside does not help, because it must start no later than its
   last header (R9). On an empty directory it voted again within 20 s. A follower is held up in the same way. A fix must let a member with a log skip batches, which R4 forbids, so for now the threat model and the runbook say this.
6. **Not fixed: a member with an empty disk can wait for such a batch too.** In one of the last runs it had not begun its log after 25 s, while the ledger logged reads of a lost batch. Wiped again, it
   recovered at once. From the code, the search for its start (R4) probes up to four times as far back as it needs, and has no way past a probe that nobody answers. We have not confirmed that cause.

## What held

- All earlier reproductions: another store's ids, at the ledger and at three members; read errors during a start; a bad bit after a power loss, in a receipt and in a round; a bad block; a bad list of ids; a missing directory; the pruning floor;
  both faults of the safety files; and 24 rounds of random disk faults with power losses.
- Every old copy of the ledger's directory stopped before it had stored a new round or slot.
- G22's headers stopped no honest ledger. It answered 5,364 true and altered rounds and receipts while it was killed 25 times. The dearest one to show, a receipt from a round of 3 MiB, let one address take two cores,
  and a light client's p99 went from 9 to 14 ms. We did not try it with a member's token.
- With all pruned history gone from the ledger, each member of one other run in turn recovered from an empty disk within 5 s.
- After the loss of a whole store of 3,162 batches, at 4,000 a second and with the default lifetime and retention, forcing and settlement were back in 16 s. The ids that come back still stay in memory for good.

## Afterwards

Another reader attacked `8f54ede`, which has these fixes and early certificates, in nine runs with 385 strikes. None broke a promise, in 263,776 answers and 2,969,668 pre-confirmations that were checked against settlement.
295 of the sampled ones had only an early certificate when members were killed or lost power. Rolling back all four members failed the checks, as it should.
