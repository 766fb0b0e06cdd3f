# 862. The stand-in ledger prunes, and is restored from an archive

**The problem.** Its disks grew for ever, and a backup older than the members' retention could never catch up.

**Restoring** sends the archive's rounds and batches through the commands that members' calls already use. So it adds no way to write a directory, and a crash leaves just another old copy.
We did not build the faster rebuild from `headers/` alone. A restore therefore reads every batch since the backup's oldest, and needs a bucket that has kept them.

**Which ids it may have forgotten** follows from the last pruned header and the greatest lifetime. Keeping every id on disk would allow absences for ever, but a damaged run of ids is rebuilt
without its pruned batches, and the ledger would then sign a false absence. A horizon from the settings would be wrong after a start with other settings.

**One directory's gap no longer holds up a round.** The other directory has the batch, and members keep it for at least a round and a lifetime after it settles, while the repair takes a tenth of a second.
