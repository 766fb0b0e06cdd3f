# Members filled their disks, and could not start again

**Who found it.** The audit of 0.3.0.

**How it showed.** While the ledger was stalled, 31 members filled their disks to the last block ([3100](3100-the-check-of-0-3-0.md)). Most then exited at every start, even once the backlog had settled.

**The cause.** There were four.

1. A member below its minimum refused only its own clients. They went to members with more room, and it stored all that those took.
2. Starting and pruning both save the manifest before they delete anything.
3. A backlog is pruned only once a batch that absorbs a later round has settled (R18). So a committee must write in order to make room.
4. A file is pruned only once its ids are in a run, and after a stall a whole backlog's ids expire at once. With 29 million, that is one run of 1 GB.

**The fix.** The store alone judges the room, in five states, and keeps a reserve of 8 MiB in each directory (W32). The reserve is allocated beyond the end of an empty file, so nothing writes or copies it. Trees go before it does, which is also how a disk starts that 0.3.0 has filled. With large payloads trees give little, so such a start also drops the unfinished write that met the last block. Such a disk starts, but may still need to be grown ([3410](3410-bug-members-waited-for-room-that-only-they-could-make.md)).

A member's log waits for room, which to the replica is a slow disk. Its last margin is spent only near the settled height, so that idle batches cannot use it up during a long stall. On a full disk, a run takes only the ids that hold up the next file.

A reserve alone would not have been enough. The member with the largest disk would take clients until f+1 others had no room, and would fill any margin that they spent afterwards. So a member that is short counts as absent, and the others refuse clients while they would be no quorum. A liar gains nothing by that over silence. They learn it from each other's public status, which needs no change to the protocol. They ask each time that their log has grown by a sixteenth of the minimum, so an idle committee never does.

We considered having members prune by the ledger's newest round alone, as the ledger does. That changes which ids a member can rebuild, and so its answer to a forced repeat. We also considered having short members withhold their votes from blocks with payloads, which would cost a failed view each time.

**What it cost.** 8 MiB in each directory, and one `fstatvfs` for each commit and each tree. With f members down and one more short of disk, the rest now refuse clients, where they used to go on until that disk was full. Under load each member keeps a connection to each peer's public port, and asks it once for every 64 MiB of log.

A process still exits if another program takes the reserve too, in the moment that it is given up, or if a quota fails writes while the disk reports room.

**The tests.** `a_committee_in_which_two_disks_fill_during_a_stall_resumes_unaided`, `a_member_whose_disk_fills_waits_even_across_a_restart_and_has_lost_nothing`, and `crates/store/tests/store/space.rs`. The second replaces a test that expected the member to exit.
