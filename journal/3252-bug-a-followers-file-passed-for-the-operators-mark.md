# 3252. Bug: a follower's file passed for the operator's mark

**Found by** a review of the upgrade step that 0.3.0 gave for it.

**Seen.** A follower of 0.2.0 that started without its volume left a file `mounted` under the bare mount point. After the upgrade, nodes pruned by that directory. Mounting the volume then hid the last copies.

**Cause.** Any file of that name counted as the mark, so that existing archives would need no command.

**Fix.** Followers wrote text into the file, and the command leaves it empty. So in a directory only an empty one counts, and the command replaces any other. A follower goes on writing beside a file with text, and stops if that goes, as it did.

**Cost.** An operator must run `larkspur archive mark` once for each directory whose `mounted` is not empty, even if the command of 0.3.0 was run there, as that kept the file. Until then nobody prunes by it, and a reader takes an object that it lacks for out of reach.

**Tests.** `a_node_prunes_only_by_a_directory_that_is_marked`, and `the_mark_that_a_follower_of_4e01fe61_made_counts_only_once_the_operator_has_replaced_it`. Both had asserted that such a file counts.
