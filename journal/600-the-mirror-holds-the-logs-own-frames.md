# 600. The mirror holds the log's own frames

## The problem

A member's mirror was a second storage engine. It had one format for the newest 256 to 512 blocks, another for each batch
that was not settled, and five thresholds of free room by which it guessed what it could drop. To guess better, the ledger
signed its posted height with the caller's nonce (journals 540 and 590). Six known issues came from it, and three of them lost confirmed data:

- One damaged record hid the later blocks of its file (journal 580).
- In a long stall, rival blocks pushed out one that had a QC.
- A mirror that had overflowed did not follow the ledger back (journal 592).

The runbook also conceded that a mirror with under 256 MiB copied nothing while its member voted, and that the openings were lost with `data`.
Each point fix had brought the next bug (journals 420, 475 to 477, 541).

## Options

| option | verdict |
|---|---|
| Give the old records a salt and a header checksum. | Reasoned only. It fixes the first issue, and none of the others. |
| Mirror only the safety state. | Reasoned only. It withdraws a promise, and brings back the permanent halt of journal 321. |
| A second `Store`, as the ledger has. | Reasoned only. It doubles the index of ids, in memory and in work. |
| **Write each frame to the same file and offset in both directories.** | Chosen. |

A frame already has what the old records lacked: a secret log id, its own place, and two copies of a checksummed header. Either directory alone then has
every committed frame, so losing the other is a crash, which W1 to W4 cover. Only pruning deletes anything, so no rival, quota or word of the ledger's can push anything out.

It costs room: the mirror must be as large as `data`, where it took 1.1 GiB and two rounds. A full mirror stops its member, as a full `data` does, so two known issues about
giving way became that one limit. A member with a mirror writes each transaction twice, where it wrote it three times, and makes no file for each batch.

## The import

The first plan was to write the old mirror's batches into the log at the first start, and to delete the code that reads them. That is wrong when `data` was lost, which is
the case that matters. The old mirror has only the batches that were not settled. A log that began with them would look like one that had started midway (R4), but would lack
the unexpired ids before them, and its member could give a transaction a second position.

So the member still fetches those batches, and the old files stand in for the ledger, as they did before. The old files are never changed, and each is deleted only when both directories have what
it held. A kill at any point therefore leaves the old mirror and a part of the new one, which is no worse than either. The price is that one known issue stays for this case alone: members that lost
`data` before the upgrade can replay the history from an old first certificate (journal 570).

The store's version rose to 7, though only the mirror changed. The old build would take a new mirror for an empty one, and vote without the blocks that it had promised to keep.

## What testing found

- A draft never mended a frame that was broken in both directories, in different records. It now copies single blobs.
- That draft's gauge said 0 before the files with unsettled batches had been compared. They are now read whole first.
- It never compared the newest file, which on an idle network stays the newest for days. The scrubber now does.

`crates/store/tests/store/mirror.rs` wipes, rolls back, mixes or damages either disk in turn, with pruning and interrupted starts, and follows each of 36 outcomes of a power cut by the loss of either disk.
`import.rs` and `crates/cli/tests/system/upgrade.rs` run on directories that `df182bc1` wrote.
