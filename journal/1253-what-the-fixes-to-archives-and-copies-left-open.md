# 1253. What the fixes to archives and copies left open

**Found by** the authors of those fixes, from the code. An independent tester found the copy with a hole. Nothing here is fixed. Each case was held to the promises, and has an expected failure or a verdict.

## Bugs with a test

[The known issues](../docs/known-issues.md) name each test.

| case | from | cause | what it breaks |
|---|---|---|---|
| An interrupted copy replaces a last copy. | [1324](1324-bug-a-move-could-still-give-up-a-last-copy.md) | Only a store that ends early is taken for a copy. | No start gives up a last copy. |
| A wiped follower makes an unmounted archive anew. | [1248](1248-bug-an-unmounted-archive-was-made-anew.md) | The record of the marker is on the lost disk. | An archive has the whole log, after any wipe. |
| A cut copy verifies. | [1247](1247-bug-verify-stopped-at-an-old-head.md) | Nothing in an archive says where it should end. | The promise asks for `--to`. It is listed all the same, as exit code 0 may cost an operator the original. |
| Deleted alarms and held proofs stay deleted. | [1322](1322-bug-a-refilled-mirror-lacked-the-closing-proofs.md) | Each is written once. | A running node rewrites a missing file. Alarms last. |
| Old disks are informed by a stale or Byzantine member. | [1203](1203-bug-old-disks-contradicted-a-settled-confirmation.md) | Any answer to a start informs. | An old disk catches up before it votes. |
| A round that is lost with a chunk stops pruning. | [1245](1245-bug-nobody-read-rounds-back-before-pruning.md) | Its digests are taken only from `headers/`. | An archive can be repaired from the ledger. |
| A dead mount blocks a start. | [1251](1251-bug-a-hung-directory-took-the-nodes-threads.md) | The start resolves the path itself. | An archive that is down stops no member. |
| No alert covers a watcher's archive. | A review | The rules name the follower's metrics. | Each alert fires on its fault. |
| An unreadable log file stays. | [1320](1320-bug-a-bad-sector-passed-the-gauges-for-a-move.md) | A failed read is only counted. | Members repair themselves. |

Six tests were also run without their trigger, and did not fail: both of deleted files, both of old disks once the ledger answers, that of the dead mount, and that of the lost round.
That one first depended on chance. It let the watcher post two chunks, so on busy cores the round sometimes settled only the second.

## No promise is broken

- **A lost chunk that holds up pruning waits for the scrub** ([1244](1244-bug-a-loss-after-pruning-was-never-noticed.md)), for up to a day and a half for each terabyte. Nodes promise to prune only what archives have, however full their disks, and no time is promised for a repair.
  The node that waits keeps the data, names the object and raises a gauge, and the manual has a repair at full speed. Its disk can fill meanwhile. It would be better if its status told the follower which height it awaits.
- **A bucket's rule that deletes old batches has them rewritten, or keeps `LarkspurArchiveUnrepaired` firing.** An archive is promised to have the whole log, so both are right. The manual says that the scrub takes a deleted object for lost.
- **A round that Ethereum's node and every archive lack stops pruning.** No source has it, and nodes prune only what is archived. That members cannot get such a round is a known issue already.
- **The fault player's `archive_loses_chunks` deletes only chunks that are not due.** That is a gap in an episode. `what_is_lost_after_it_was_read_back_and_pruned_is_repaired_from_the_ledger` covers the other case, though not under load.
