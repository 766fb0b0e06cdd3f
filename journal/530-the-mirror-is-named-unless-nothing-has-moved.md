# 530: The mirror must be named, unless nothing has moved

**How it showed.** Five independent testers lost final forced transactions by starting the ledger on a copy of `--data` without `--mirror`, with the committee silent ([407](407-a-moved-ledger-left-its-mirror-behind.md)).
The last guard advised a retired mirror, let an interrupted copy through, and refused a mirror that was put back from before a move.

**Cause.** The default mirror moves with `--data`, so one flag changed both directories. Every guard read notes that were inside the directories. A copy has old notes or none, so the evidence was as stale as what it was to judge.

**Fix (G23a).** One record, `ledger.key.last-start`, beside the key, where no copy of a directory takes it along. Without `--mirror`, the ledger starts only for the first time, or on the same two directories as last time.
Otherwise it asks for the flag, and suggests no path. The notes (`paths`) and the search for a third directory are gone.

**Why that is enough.** The record is synced before a start signs anything. So a start without the flag either uses the directories from which the ledger last signed with that key file, or is the first with that file.
We first wrote that it then follows no signature at all. That is false if the ledger has run on a copy of the key ([591](591-a-stale-record-of-the-last-start-was-believed.md)).
A record that is missing, damaged or unreadable allows nothing. After the first start, what the directories hold plays no part, so either is restored from the other as before.

**What we did not choose.** None of these was built.

| option | why not |
|---|---|
| Always require `--mirror` | As safe, and simpler. But scripts that copy a new network's `data` into place, and start it without the flag, would stop working. |
| Refuse only a missing or empty default mirror | A stale mirror at the default path passes, which is how the second tester lost data. A default mirror that is lost would no longer be restored. |
| Compare the commit points of the noted directories | The notes that say where to look are the old ones. |
| Have both directories note their own place | A copy from before the first start looks like a new ledger. |

**Members** have no such bug: their mirror has no default, so a change of `data` never changes it.

**Tests.** `a_moved_ledger_is_neither_started_on_a_retired_mirror_nor_advised_to_use_it` and `a_ledger_that_stays_in_place_restores_either_directory_without_a_named_mirror` both failed before.
The first is the known issue's scenario, with real processes.

**Cost.** Every move needs `--mirror` at its first start, even a `mv` of both directories. A ledger that has no record always needs it: one that an earlier build set up, one whose set-up named a mirror, and one whose key was copied alone.
If there is a record, the first start and each move must be able to write in the key's folder.

**What no rule here covers.** Whoever names an old `--data` and an old or new `--mirror` has old copies of both directories. So has whoever puts back the record together with them, as with a snapshot of the whole machine.
