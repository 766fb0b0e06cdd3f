# 2290. Leads, and a review of the fixes from 2100 on

## The review of changed tests

Someone who wrote none of them read the changes to tests since `13f61bd7`.

- **One change had weakened a test** of torn backups ([2244](2244-bug-a-restore-discarded-signed-rounds.md)). It was restored.
- Three checks of the fault player are looser, as the old ones were wrong: `pruned` by id from a wiped watcher, a chunk that the test itself deletes, and `leaving` from a released leaver while its archive is down.
  The second cannot see one node prune a deleted chunk that it never verified.
- The other replacements are as strict, or stricter.

## Tests under a stalling disk

Most suites were run with every sync held for 3 s out of each 8 to 20. That found [2260](2260-bug-a-test-outwaited-the-archivers-backoff.md) and [2261](2261-bug-signing-failed-during-a-short-stall.md).
Python's `test_nothing_sent_in_bulk_is_lost_with_the_member_in_use` also got a refusal once in two such runs, probably `stalled`, as one member was frozen too. A stall of over 3 s can fail any test that submits only once.

## Leads that testers had no time for

By reading, unless they say otherwise.

- `ledger restore` does not remember which archive it has seen (X15), so it may prune a backup by one under a mount point.
- The advice of 2101 can keep an old backup, and drop the restored directory that is marked as old.
- Seen on a starved disk: settlement nearly stands still while a restored ledger repairs old batches. One restore after a change of committee had not caught up after 70 s.
- The guide's remedy for a lost `identity` pays again a key that only `found` has. A process of 0.2.0 can bring 2202 back.
- Strangers' transactions stay in a wallet's `found` files for good, and slow each new key.
- Seen once: on Ethereum, with a frozen follower, `force --wait` had no answer in 100 s.
- Seen once: an ordered transaction whose predecessor nobody has also delays the plain ones before it in its call.
- Restarted joiners object to a plan while the ledger is down, even if they are so few that peers would inform them.
- `larkspur-payments --settled-only` on Ethereum ends with "a proof is false", though none is.
- A spare that is level refuses with `catching_up`.

## Not tried

No tester has tried entries 2103, 2104, 2122 to 2124, 2144, 2145, 2185 or 2191, nor the archive's fixes on S3.
