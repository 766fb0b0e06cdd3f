# 321. Members with mirrors stopped for good when they all lost their logs

**How it showed.** An independent tester took `data` from every member and left the mirrors. The committee never confirmed again, what was not posted never settled, and every member said that it was voting.

**Cause.** A mirror kept the safety state, which names the highest QC, and none of the blocks under that QC. Every leader must extend it, and none could. The status showed only whether a member *may* sign.

**Fix.** The mirror also keeps the newest bodies, in the same sync as the vote (W19). A start puts those that its log lacks back in the log. The members fetch what is posted from the ledger, and derive the rest again.
And a stalled member that lacks a block under its highest QC now says that it does not vote.

**Tests.** `mirrors_keep_a_committee_going_that_has_lost_every_log` was the known issue's test. The simulator's mirror is only a model: it always has the newest 256 bodies, where the real one also had a limit in bytes and began empty ([324](324-a-mirror-lacked-large-and-earlier-blocks.md)). The real one is tested by
`what_was_confirmed_settles_after_every_member_with_a_mirror_has_lost_its_data`, with real processes, and two tests of the store. `a_member_that_lacks_blocks_which_nobody_has_does_not_say_that_it_votes` is for the status.

**Cost.** A member with a mirror writes each block twice, at the same time, and its vote waits for both. The mirror needs about 300 MiB where it needed 40 KiB, and a start reads that. We have not measured the latency.

**What failed.** An independent tester took `data` from two members in turn, and then from all. The two kept the floor of their earlier start (R4), and waited for certificates that were gone. An empty log now has no floor.
The test is `mirrors_keep_a_committee_going_after_two_members_had_lost_their_logs_before`. A member that is shown a certificate whose batch is lost afterwards still waited for it ([322](322-a-lost-certificate-held-up-recovery.md)).
The same tester showed that this can also keep a roll call from ending, that 128 MiB can be far fewer than 200 blocks, and that a new mirror does not get the bodies that the log already has.

**What is left.** More than 200 batches that are not posted, as when the ledger has been down for some seconds under load, and then the loss of every copy of them. A member gives final shares only from its tip down (C2), and
derives at most 200 batches without a certificate (R8), so more bodies would not help. The mirror would have to be a whole second log, which is what RAID 1 under `data` is.

Once every copy of a certified batch is gone, no rule can help. The ledger settles only a chain without gaps, and no header gives its transactions back. To go on from the last posted batch would
put a second certificate at that height. So the committee stays stopped, and says so.
