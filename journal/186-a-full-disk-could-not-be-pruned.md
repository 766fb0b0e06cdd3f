# 186. A member whose disk had filled could not prune

**How it showed.** A member stopped with a full disk, while the others went on. With a shorter retention and 100 MiB more room, as the
runbook says, it pruned nothing and stopped again at every start, although all of its log was settled and expired.

**Cause.** Pruning took the newest round that the ledger had sent, and waited until the log had absorbed it. To absorb it, the log had to grow.

**Fix.** It prunes by the round that the log on disk has already absorbed, whose settled height is in the newest checkpoint. A checkpoint is only a
quorum's word, so pruning also goes no further than a round that the ledger has signed.

**Test.** `a_member_that_cannot_catch_up_prunes_what_its_log_shows_to_be_settled`, with real processes. The first case, on a file system of 400 MiB, is now ready 3 s after its restart.

**Cost.** One more batch is read in each round.

**What failed.** The first version went by the checkpoint alone, so a Byzantine quorum could have had unsettled batches pruned.

**What is left.** An independent tester filled a disk during an outage of the ledger. That log has absorbed no round since before the outage, so it still prunes nothing. Its
ids may go only if the floor (W5) rises above the end of the log before the replica starts, which we have not built. It is a known issue.
