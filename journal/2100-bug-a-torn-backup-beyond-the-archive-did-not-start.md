# 2100. Bug: a torn backup beyond the archive did not start

**Found by** an independent tester ([1989](1989-bug-a-deleted-run-note-was-not-noticed.md)). A review of [1987](1987-bug-a-torn-copy-discarded-the-run-note.md) found the same dead end: no page said what to do with a torn copy that the run note refuses.
Without an archive that had the round, the only way on was `--disown-once`, which signs rounds twice.

**How it showed.** `forced` was copied a round after the rest. The restored ledger stopped as out of date when a member showed it that round.

**Cause.** The restore took every record after the last round for a slot of the open round.

**Fix.** A slot stays in the open round only if that round's commit point covers it. The others are saved in `unplaced`. The catch-up takes from there the transactions of each signed round, and puts the rest in the open round once nobody knows of a later one.
`ledger restore` now takes a backup without `--archive`, and the operator's page names the refusal.

| option (by reading) | verdict |
|---|---|
| Only cut the later records off. | With a silent committee, the backup has their last copy. They had receipts, and the old code kept them if no round had closed. |
| Leave them in `forced`, and close rounds in their midst. | A commit point would cover slots of a later round, which a start takes for divergence (G23). |

**Tests.** `a_torn_backup_beyond_the_archive_takes_its_next_round`, `a_torn_backup_keeps_every_slot_in_its_round_with_or_without_an_archive` and `a_restore_without_an_archive_makes_no_directories_from_nothing`.

**Cost.** One more file, and as much memory, of up to 256 MiB until the catch-up ends. Records beyond that are only set aside.
