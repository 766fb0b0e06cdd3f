# 2720. Only a command marks an archive, and only a proof deletes a file

**Problem.** A mount point without its volume looks like a new archive. Followers guessed which it was from their own log and from who had the first batch. Nodes then ranked rival archives by the round in which each was begun ([2121](2121-bug-nodes-pruned-by-an-archive-under-a-mount-point.md), [2220](2220-bug-a-wiped-member-refused-the-true-archive.md)).
Three known issues were left, one of them a loss. Separately, a chunk was checked when it fell due, and its file went when the file's last chunk did, which on an idle network is days later. Second looks, long misses and a note of the confirmed height each narrowed that gap.

**Decision.** `larkspur archive mark` writes `mounted`, and nothing else does. Nobody prunes by a directory without it, or believes that it lacks anything.

The store now says which files lack only a proof. `PruningGate::prove` checks their chunks in one pass, and the store's next pass either uses that proof or forgets it. Clippy forbids `Proof::new` anywhere else. A filling disk is the case `Keeper::StandInAlone` of that function, where it was a second call of `Reader::prune`.

| option | why not |
|---|---|
| A follower writes nothing until the mark is there | It is simpler still, but a documented command would silently stop archiving. |
| Hold the directory open, and write relative to it | `object_store` takes only paths. A write that races with an unmount still lands under the mount point, but nobody believes it now, as `head` no longer stands for the mark. |
| Verify when a chunk is due, and only look again at the deletion | That keeps two mechanisms, and the data's check stays old. The follower does work so, as its reading back also repairs, and its scrub reads all the data again and again. |
| Keep the note for the chunk that is pruned in part | Logs are suffixes. So whoever has a chunk's first batches has the rest, and if nobody does, lost headers can never be written again. The store knows whether it has ever pruned, which is all the memory that it takes. At first we left even that out, and a review showed that a log which began amid a chunk could then lose batches that were never proved. A chunk that has lost only its data is now waited for, as its writer can salvage it. |

None of those was built.

**Pacing.** A round makes all its files due at once, on every node ([2523](2523-an-old-store-flushes-less-often.md)). Each chunk is now verified once, and the node rests after it, so that checks take half a core. It rests less if that would be slower than twice the log, so a round's files go within half a round. A filling disk does not rest.

We have not shown what that gains. With four members on three cores, rounds of 20 s and about 1,700 batches in each, a member's busiest second was 1.15 times its usual one both before and after: the cores had little room for a burst. The p99 was 171 ms before and 111 after, in one run each.

**What it costs.** One command for each new directory. A mark that a follower of the last release made under a mount point still counts, so the upgrade step says to check the mount. `waits_for_archives` rises when a file is due, and no longer with its first chunk.

**Also.** `order` on a rerun, `pay`, and `--again` relied on files that a killed run might not have synced. They now sync each file and its name first.
