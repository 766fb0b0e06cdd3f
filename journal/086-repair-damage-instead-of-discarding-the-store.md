# Repair damage instead of discarding the store

## The problem

Any failed checksum made a member discard its whole store, safety state included. One flipped bit on
each of two members of four therefore stopped the committee for good, and an anonymous look-up was
enough to set it off, even when the bit was in an index. The stand-in ledger stopped at one bad bit too.

## Why the tests missed it

They damaged one member at a time, and asserted that it started afresh. That is within f, so they passed,
and they enshrined the flaw. The simulator's disk could crash, be wiped or be rolled back, but could not
be damaged. Bit rot is found late, so faults that arose months apart act at the same moment.

## What we took from others

*Protocol-Aware Recovery for Consensus-Based Storage* (FAST 2018) shows that discarding or truncating
damaged data loses data or availability. It keeps two local copies of what is unique to a replica, tells
crashes from corruption, and repairs the rest from other replicas. TigerBeetle keeps a block's checksum
apart from the block, and scrubs in the background. Our batches carry certificates, so one copy from an
untrusted source is enough, where the paper asks a majority.

## Options

These were weighed on paper, and only the chosen ones were built.

| question | rejected | chosen |
|---|---|---|
| A broken frame in the middle of the log | Truncate there. If each member has one in a different place, all lose the end. | Every frame and reference can be read alone, and the gap is marked for repair. |
| Where a fetched batch goes | Into the log. Pruning would have to follow it. In place: a certificate differs from member to member. | A file of its own. |
| A member that cannot read some ids | A repair mode before the protocol starts. Two such members can deadlock, as their peers may need their reports to certify the very batch that they want. | It starts and votes, but adds no batch until the ids are back (R9). |
| A damaged newest batch | Wait for a copy. Its certificate may exist nowhere else. | Resume from the one before, and keep the later blocks. |
| How the ledger gets a batch | It calls members' public APIs. | Its status names the batch, and anyone may post it (G17). |

Rebuilding a run of ids needs its batches, so a member now prunes only after its certified log has
absorbed the round that makes those ids irrelevant (W5).

## How we know

- `crates/store/tests/store/damage.rs` applies up to four flips, zeroed blocks, truncations or deletions
  to any files. Every answer must be right or an error, every loss must be reported, and the store must be
  whole again after repair.
- `crates/cli/tests/system/damage.rs` does so to all members at once under load, and to the ledger.
- `larkspur-sim campaign --from 1000000000` damages any number of logs on top of all other faults and
  attacks. We removed each part of R9 in turn:

| part removed | first failing seed, less 1,000,000,000 | harm |
|---|---|---|
| ask the ledger up to the last signed header | 11 | no confirmation |
| add no batch while ids are unknown | 20 | a claim on an incomplete index |
| start no later than the last signed header | 101 | the member halts |
| derive nothing up to the store's floor | 802 | a batch derived without ids that it needs |
| resume the chain of headers from a log that outlived the safety state | none in 3,000 | It only makes the member's answers under R7 more cautious. |

The first 21,500 of those seeds pass ([the report](086/campaign.txt)). An earlier run had failed 11 of them on
the bound on memory, because empty blocks ran far ahead of the certified log. The ordinary seeds failed in the
same way, and the failures went away once votes for such blocks were paced.

The attacks that found the problem no longer succeed: no member discards its store, and the committee goes
on confirming. On the old store, the tests with real processes fail as the attacks did. The committee stops,
the ledger exits, and one position is given out twice.

## What is left

- A batch must survive whole in one place. Parts from different members are not combined.
- The ledger's rounds and forced transactions have no second copy, and damage to them stops it. (Fixed later, in [144](144-keep-the-ledgers-own-records-twice.md).)
- A repair syncs twice for each batch, newest first. After a file of 4,400 tiny batches was deleted, the
  oldest was still unreadable 3 s later.
- A device's read errors are tested only against a fake.
