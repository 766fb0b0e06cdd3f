# 1841. An empty archive counted as lacking everything, and a new one as broken

**Found by** [1470](1470-bug-an-outage-of-the-ledgers-archive-looked-like-a-loss.md). A wiped follower began its log after a chunk that only an unmounted archive had, the ledger's or its `--read-archive`. And a look-up in an archive with no `head` said `internal`.

**Cause.** Only `head` showed that an archive was there, and a writer makes that last.

**Fix.** One rule (X14): a writer first makes `mounted`, in any store. An archive with that, `head` or its first headers can lack an object. Any other cannot be reached.
1470 had rejected this because a writer and a ledger that reads its empty archive would wait for each other. The marker ends that.

The first version looked for the marker after the read had failed, and a test mounted the volume between the two. It now looks for the object again.

A chunk in another archive's cold storage holds up the start of a log too, but only if the follower's own archive has lost it. So a bucket's rule stops no wiped follower, and no writer.

**Tests.** The two known issues, `a_wiped_follower_gives_up_no_history_while_the_archive_that_it_reads_is_not_mounted`, `a_wiped_follower_waits_for_a_cold_chunk_only_if_its_own_archive_has_lost_it`
and `an_empty_archive_that_the_ledger_reads_too_gets_past_a_chunk_that_nobody_has`.

**Cost.** One more probe for each read that finds nothing. A follower that needs a lost chunk waits for as long as the ledger names an archive that nobody has begun.
