# 2121. Bug: nodes pruned by an archive under a mount point

**Found by** the authors of [1702](1702-bug-a-wiped-follower-made-an-unmounted-archive-anew.md), and then by an independent tester, in three more ways. Every node pruned by what a follower wrote under an empty mount point. Once the volume was back, settled payments were `pruned` everywhere.

| how the follower came to write there | cause | fix |
|---|---|---|
| It was wiped, and somebody had the first batch. With a second archive, somebody always does. | It has the same inputs as a new follower with a new archive. | X15, below. |
| A symbolic link was changed, and the old disk unmounted. | It wrote by the path that it had resolved at its start, and looked for `mounted` through the link. | It looks where it writes. |
| It was wiped, and found a chunk that an earlier write had left there as the volume went. | Any `headers/` passed for an archive of 0.2.0. | A follower without a log needs the first chunk's. |

**X15.** The follower cannot tell, but those who prune by that path have seen the true archive. A follower that begins an archive unasked puts a random id in `mounted`. Members and the ledger note on their disks what they first see there,
and count no other archive in that place, for pruning, leaving or beginning a log. An operator accepts a replacement by emptying that one file.

**Rejected.** To notice only that an archive has gone back fails once the new one has caught up, which takes seconds. To refuse a first batch that comes from another archive would break the manual's way of adding a second archive.

**Tests.** `nobody_prunes_by_an_archive_that_a_wiped_follower_has_begun_under_a_mount_point`, `a_node_accepts_another_archive_in_the_same_directory_only_on_its_operators_word`,
`a_follower_looks_for_its_volume_where_it_writes_though_a_link_has_changed`, and a stray chunk in `a_wiped_follower_begins_no_archive_in_an_empty_directory_once_the_log_is_pruned`.

**Cost.** After an archive is replaced on purpose at the same path, pruning waits, with an alert, until `mounted` is emptied. Each check of a chunk in a directory reads that file twice.

**Still open.** The follower still writes there, and prunes its own log by that. A node that never saw the true archive accepts it too. So the loss remains if every member and the ledger also lose their disks before the volume is back.
