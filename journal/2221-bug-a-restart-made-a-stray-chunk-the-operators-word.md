# 2221. Bug: a restart made a stray chunk the operator's word

**Found by** an independent tester. A write that raced with an unmount had left a chunk under the mount point. A wiped follower rightly refused to write there, but after one restart it made an empty `mounted`.
Every node then pruned by that directory, and once the volume was back a settled payment was `pruned` everywhere.

**Causes.** At its second start the follower had a log and no record of a marker, just like one of 0.2.0, and so took any `headers/` for its archive. And the marker that it wrote by itself had the same bytes as the operator's word.

**Fix.** A follower that finds no archive as it begins its log records that. And the marker for an archive that has none is now an id that begins with `upgraded-`. A node accepts that where it had noted no marker, and not in place of an id or an empty marker.
It is [dated](2220-bug-a-wiped-member-refused-the-true-archive.md) 0 only if the directory has both `head` and the first chunk, which no single race can leave.
By reading, the tester found one more empty marker: the one that a writer makes for a bucket could land under a mount point, if the volume went just then. It now says `present`.

**Tests.** `a_stray_chunk_never_becomes_the_operators_word`, `a_marker_that_a_writer_adds_by_itself_replaces_only_the_lack_of_one`, `a_marker_that_races_with_an_unmount_is_not_the_operators_word`.

**Cost.** If a true archive loses its `mounted` and its follower is wiped, nodes may refuse it until the operator empties the new marker.

**Left.** Nodes that have seen only an archive of 0.2.0 cannot tell it from a stray chunk that a follower marks in its place, if the volume is away just as that follower is upgraded.
