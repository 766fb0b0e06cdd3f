# 475. A mirror's copies of batches stopped members, and an impostor could delete them

An independent tester found four faults in the copies of [420](420-a-mirror-keeps-what-is-not-posted.md), all during an outage of the ledger.

| how it showed | cause | fix (W20) | test |
|---|---|---|---|
| Mirrors ran out of inodes. Every member stopped, and none started again. | Only bytes counted as room, and a copy that did not fit was fatal. | A free inode counts as 4 MiB at most, on every disk that is watched. A copy that does not fit is left out. | `copies_do_not_take_the_last_inodes_and_those_count_as_room` |
| Blocks grew on a mirror that copies had filled. The member stopped for good. | Copies left 256 MiB, but bodies can take 1.1 GiB. Only a running member deleted copies. | A start and each commit first delete copies if room is short. One that the log lacks stays. | `copies_give_way_to_bodies`, `a_start_on_a_full_mirror_gives_up_the_newest_copies_but_none_that_the_log_lacks` |
| A batch that was damaged in every log never settled, though every mirror had it. | Repair asked only peers and the ledger. | It reads the mirror first. | `a_damaged_batch_that_nobody_else_has_is_repaired_from_the_mirror` |
| An impostor at the ledger's address emptied every mirror with one status. Losing `data` then lost confirmed transactions. | Copies were released by the posted height, which is not signed. | Only a signed round releases them. The note has a new name, so an old one is not believed. | `the_posted_height_releases_no_copies` |

**What we rejected.**

| design | why not |
|---|---|
| Reserve all that bodies may grow by. | It does nothing for a disk that something else has filled, and a small mirror would never get a copy. |
| Count inodes by the share of them that is used. | A healthy disk that it shares with many small files would seem smaller than it is. |
| Cap the posted height at the log's newest. | An impostor can repeat its lie. |
| Have the ledger sign the posted height. | It would keep mirrors small, but it is a new signed message, and an old copy of the ledger takes its word back. |

**Cost.** A mirror now holds up to two rounds of the log while the ledger is up, which 420 had rejected: by arithmetic, up to 25 GB at the peak load with rounds of 12 minutes. Every batch is copied.
A member whose mirror is too small for that refuses its own clients. Each commit asks the mirror's disk for its room, and one that finds too little waits while 64 MiB of copies are deleted. We have not measured either.

**Limits.** A batch whose copy was given up is only in the log, and `larkspur_unmirrored_batches` counts it. A user's quota does not show as a lack of room, so copies do not give way under one.
A start still fails if something else has filled the mirror and the log has none of the copies, as deleting those could lose confirmed transactions. The three tests of room mount a small file system, and test nothing on a host that forbids that.
