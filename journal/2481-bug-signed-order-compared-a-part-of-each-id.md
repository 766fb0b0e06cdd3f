# 2481. Bug: signed order compared only a part of each id

**Seen.** A Byzantine member could put an ordered transaction in its lane that named its predecessor with a wrong last bit, and it got a position.
[Entry 2140](2140-bug-an-ordered-transaction-followed-a-mistyped-id-in-flight.md) had stopped honest members from doing so, and left the rest to a new version of the protocol.

**Cause.** The index and the batches ahead of the log knew only the second of each expiry and 128 bits of each hash. That is right for the duplicate check (S4), and S6 used the same look-up.

## Where the rule changes

A block that a disk holds from before the upgrade may have an early certificate, so it must get the header that it got then.

| option | outcome |
|---|---|
| The epoch's committee file names protocol 11 | Our first plan. But `init` writes a file that names no protocol, and such a network upgrades by a restart within its epoch. Every new network would have kept the bug until its first change of committee. |
| That, and `init` names the protocol | It takes the upgrade by restart from new networks, and leaves the bug in all that run now. |
| **A new version of the bundle** | Chosen. It holds in every epoch from the first start of this release, and S7 already sequenced a bundle by its version. |

A version is only a choice of its maker's, so three things keep a Byzantine member from choosing the old one. A lane takes no older bundle, as before. The signature covers the version, by the manifest's tag, so whoever relays a bundle
cannot turn it into an old one. And **a block that names an older bundle gets no vote** (V7), which stops a leader that makes one up. A block that had a QC before the upgrade needs no more votes. One that had none is abandoned, as after any failed view.

## How the index knows the rest

| option | bytes an id in the table | outcome |
|---|---|---|
| Look the entry up in its batch | 24 | No. One block could name 32,768 batches, and deriving would wait for the disk, or fail on a damaged batch. |
| Key the index by a hash of the whole id | 24 | No. The ledger and followers must see the same duplicates (G5), and runs on disk have the old keys. |
| Keep the whole id | 48 | Exact, at twice the memory. |
| **Keep a keyed 64-bit hash of the rest** | 32 | Chosen. The key never leaves the process. A wrong id passes at one member with a chance of 2^-64, and that member then halts on its header. |

S6 asks only for ids that have not expired, and those are never in a run, so runs did not change. The log's records now have whole ids, which [bare parts](2482-keep-batches-with-bare-parts.md) need too.
A record of store 6 or 7 has short ones, so a start hashes that batch's transactions if any has yet to expire. If those are damaged, the index is incomplete until the repair (W8), where the short ids would have done.

**Tests.** `an_ordered_transaction_never_follows_a_mistyped_id` replaces the expected failure. Beside it are `a_bundle_of_version_2_is_sequenced_by_the_keys_of_ids_as_it_was` and `a_block_that_names_a_bundle_of_an_older_version_gets_no_vote`.
`crates/store/tests/store/version_7.rs` derives the blocks that `4e01fe61` stored, and compares them with its batches. No test plays the attack on processes.

**Cost.** A third more memory for unexpired ids, also at the ledger and followers, which have no use for it. [Entry 2480](2480-derive-from-manifests-alone.md) has the time.

**What could go next.** The gateway's check of predecessors (2140) is no longer needed for safety. It still makes a stream wait for a predecessor that went through another member, where sequencing would refuse it.
