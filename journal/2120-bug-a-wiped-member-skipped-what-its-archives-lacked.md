# 2120. Bug: with the stand-in, a wiped member skipped what its archives lacked

**Found by** the author of [1980](1980-bug-leavers-went-before-the-archive.md). If every member lost its disk in turn while the archives were behind, only the ledger had those batches.

**Cause.** With the stand-in, an empty log took every settled batch for kept, whatever `archives` the member had.

**Fix.** A member with archives uses Ethereum's rule (X13), with or without a seat: it begins where f+1 peers' logs begin, or at the archives' first gap after that. Three things bound its wait with the stand-in:

- An archive has 3 s for a check. A dead one thus costs what the peers hold, and not the whole history.
- After 64 chunks the walk jumps to the archives' `head`. We rejected a search for the last chunk, as a writer stores new chunks before old ones (X11), and only the head says that there is no gap. The head alone would hide the lost chunk for which the peers wait, so the walk comes first.
- If neither the archives nor the peers' URLs answer while it has links to a quorum, it skips as before after 10 s, and warns. Otherwise a dead archive and a firewall would keep it from voting.

With either ledger, a walk now asks the members again after every 64 chunks until they answer. It used to walk the whole archive if its first call failed ([2098](2098-leads-and-a-review-of-the-fixes-from-1800-on.md)). On Ethereum it never goes by the head.

**Tests.** `with_the_stand_in_an_empty_log_skips_nothing_that_the_archives_lack` was the expected failure. `beside_a_dead_archive_an_empty_log_begins_where_those_of_its_peers_do`,
`a_wiped_member_votes_though_neither_its_archive_nor_its_peers_urls_answer` and `crates/archive/tests/archive/custody.rs` hold the bounds.

**Cost.** While its archives are dead or behind, a wiped member or a joiner fetches all that its peers hold before it is ready: the retention, or the whole outage. A peer that hangs adds 2 s.
A chunk that is lost below the head, and over 64 chunks after the peers' oldest, is not fetched. The ledger keeps that.

## A regression

An independent tester saw a wiped member wait for an old chunk that the archive had lost and all had pruned, while its peers' URLs were silent. Without their word, it now goes by the head after a gap.
`an_old_lost_chunk_is_not_waited_for_while_no_member_says_that_it_has_it` failed before.

## A filling disk

A member whose disk is filling still prunes what its archives lack ([1461](1461-bug-a-dead-archive-filled-every-members-disk.md)): with a finite disk, it must do that or stop confirming.
`the_ledger_keeps_what_filling_members_prune_until_the_archive_has_taken_it` checks the rest with real processes. All four members prune, the ledger does not, and the archive that comes back is filled unaided. Nothing needed a fix.
