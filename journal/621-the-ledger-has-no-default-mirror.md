# 621. The ledger has no default mirror

**The problem.** The default, `<data>-mirror`, moves with `--data`. An operator who moved to an old copy of the data so got its old or empty sibling too, and lost what had been forced since.
A record beside the key said when the default was safe. That needed its own fix ([591](591-a-stale-record-of-the-last-start-was-believed.md)), and was still wrong beside an unused copy of the key, as a known issue's test showed.

| option | verdict |
|---|---|
| Keep the record in the directories | A copy has the same record, only older. |
| Bind the record to the machine | The key's copy may be on the same one. |
| Require the flag | Chosen. No record can be stale, and 184 lines go. |

**Cost.** A command that relied on the default stops with an error. The guides, the unit and the compose file already named the flag, so only the harness and tests changed.
Set-up still makes `<data>-mirror` unless told otherwise: both directories are new then, so nothing can be old.

The error describes the sibling's name, and does not print its path. After a move that directory is a retired one, and an operator would paste it.
Naming two old directories is still possible, and is the case of old copies of both, which no design can notice without a witness.
