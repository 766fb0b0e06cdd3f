# 1800. Bug: the run note died with a boot

**Found by** a review ([1740](1740-a-second-review-of-what-we-called-impossible.md)), and three leads of testers ([1798](1798-leads-left-by-the-later-testers.md)).

**How it showed.** After a boot, old copies of both directories that no witness reached gave a slot again.

| cause | fix | test |
|---|---|---|
| The note was in the temporary directory, or under systemd in `/run`. | It is in `/var/tmp`, in a state directory under systemd, and on a volume under Compose. The flag is now `--note-dir`. Tests and `dev` keep it in their own folders. | `by_default_the_ledgers_run_note_outlasts_a_boot` |
| It was never synced. | The released position is now the lower of what members allow and what the note has synced. So no answer can pass it, and the second position, for receipts, is gone. | `the_ledgers_run_note_outlasts_a_power_cut` |
| Its name came from the key's path, so a restored folder had another. | It comes from the key, the network and the user. | Both of those. |
| Any `--disown-once` emptied it, even at a start that then failed. | The number must cover the note, and nothing is written before the ledger serves. | `the_note_is_disowned_only_as_far_as_the_operator_says_and_by_a_start_that_serves` |
| A locked note gave only a warning. | The second ledger does not start. | `a_second_ledger_with_the_same_note_does_not_start` |

| option | verdict |
|---|---|
| Sync only what no quorum has. | It needs a second position, and a copy from just before a power cut would pass. |
| The user's state directory. | Service accounts often have none, and a place that depends on `HOME` changes with who starts the ledger. |
| Give up on a sync that is slow. | One slow spell would end the protection. A hung disk now stalls the ledger, as its other two do, and `/readyz` says so. |

**Cost.** One more sync for each group of receipts, and two for each round. Two copies of one network cannot run under one user, unless each has its own `--note-dir`.
An old copy also waits for a slot whose sender had left before the receipt.

**What stays.** A new machine, or one that is restored whole, has [the two runs](../docs/spec/ledger.md#what-no-design-can-know). The test of that has no note, and is now listed in the threat model.
