# 2102. Bug: the ledger signed without its run note

**Found by** a review of [1800](1800-bug-the-run-note-died-with-a-boot.md).

**How it showed.** On old copies of both directories, on the same machine and with a silent committee, the ledger gave a slot in a round that had closed.

| cause | fix | test |
|---|---|---|
| A start went on if it could not open the note. | It fails. | `a_damaged_note_stops_nothing_and_a_link_stops_the_start_and_is_not_followed` |
| After a failed write, the ledger deleted the note and went on. | It stops, as for its other disks, and leaves the note, which covers all that was released. The file's 2 MiB are reserved at the start. | `a_ledger_that_can_no_longer_keep_its_note_stops_and_releases_nothing` |
| A deleted or damaged note looked like a new machine. | The directories record the machine and their stores in `noted-on`. Copies of both from this machine that find no note wait for a quorum. | `copies_whose_note_is_lost_on_the_same_machine_wait_for_a_quorum` |
| Each user has another note. | A start fails if another user's is newer. | `another_users_note_is_found_if_it_is_newer_and_has_its_owners_name` |

| option (by reading) | verdict |
|---|---|
| Wait for a quorum whenever the note is gone. | The unit of 0.2.0 has a private `/var/tmp`, so each restart with a silent committee would stop forcing. |
| One note for all users. | Only root could open another's. |

**Cost.** The note's disk can now stop the ledger, and a container with a read-only root needs a volume for it. Once a note is deleted from a shared folder, another user who saw its name can take that, and the ledger then needs another `--note-dir`.
Current directories that were both copied, and have lost their note, need a quorum or `--disown-once`.

**Still open.** With the note lost, old files in the same folders still pass, as do copies that have no `noted-on` or cannot name the machine. The files' times of change might show the first, and we have not tried that. It is a [known issue](../docs/known-issues.md).
Snapshots of both disks with no note have [the two runs](../docs/spec/ledger.md#what-no-design-can-know), and so has whatever no member saw.
