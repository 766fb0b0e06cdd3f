# 3302. Bug: stopping the members for a restart dropped their last confirmations

**Found by** an independent tester, with members 80 ms apart.

**Seen.** Members were stopped under load, and all four disks were gathered. The confirmations of the last two or three blocks were dropped, though every disk had their transactions.

**Cause.** Those had only early certificates, which clients hold and members do not store. `gather` read only certified batches. For a tentative header a member has no batch at all, only the block and a digest in its safety state.

**Fix.** `gather` derives a batch from every block on the disk, and signs an *attestation* of the digests that its member has signed. A plan keeps each such batch that f+1 members attest to, or that is the parent of one that it keeps, unless a later view has replaced it. Blocks that a member has not signed are derived too, since with fewer copies it may hold the only payload.
Deriving needs the index of ids, which only a start restores, and a start changes the disk. So a first pass notes which ids are asked for, and the log is searched once for those.

| option | verdict |
|---|---|
| Refuse clients for a few seconds before stopping | It does nothing after a kill or a power cut. |
| Take one member's word | One Byzantine member could then put any transaction at any free position. |
| Have each member sign early shares again | That needs a quorum of disks, where f+1 will do. |

**Left.** With fewer than f+1 disks, such a batch is kept only if it is presented. So is a block after one that every member has lost, which nobody can derive.

**Cost.** Gathered files and plans with attestations are of version 2, which 0.3.0 cannot read. Version 1 is read, and keeps its digests. `gather`, `approve` and `sign` read the ids of up to one greatest lifetime of the log.

**Tests.** `confirmations_with_only_early_certificates_are_kept_from_the_disks`, and `files_of_version_1_keep_their_bytes_and_digests_and_a_plan_commits_to_its_attestations`.
