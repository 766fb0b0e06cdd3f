# 1201. Bug: on Ethereum, empty logs and watchers dropped what no archive had

**Found by** an independent tester.

**Seen.** While the archive's follower was down, each of four members in turn lost its disk and recovered. In the end each said `pruned` of a settled payment that no archive had. A watcher would have deleted the last copy after an hour.

**Cause.** That of [1200](1200-bug-leavers-were-released-with-the-only-copy.md). An empty log began at the history bound, and a watcher began at the settled batch and pruned by its retention, whatever the archives had.

**Fix.** All three ask `Custody` (X13). It begins with the last batch that f+1 members have let go, by `oldest_height` in their statuses. From there it checks the archives chunk by chunk, up to the first that too few have.
An empty log begins no later than the batch after that, and waits while it has no answer. The search of R4 is unchanged, and only its result is limited, so every way into it is covered.

The members' word is what keeps the rule from stopping anybody. One of f+1 is honest, and let the batch go by this same rule. So a member whose archives are unreachable begins where its peers do, a watcher needs no new setting,
and a network that has already lost batches in this way can still take in a member.

**Tests.** Each failed without the fix.

- `members_that_lose_their_disks_in_turn_skip_only_what_the_archive_has`. The archive has lost a chunk below its head, and each member and a new watcher must begin exactly there.
- `a_watcher_without_an_archive_prunes_only_what_is_archived`.
- `a_wiped_member_that_reaches_no_archive_begins_where_its_peers_do`.

**Cost,** on Ethereum only.

- During an outage of the archive, an empty member or watcher fetches all that members hold, and a member counts toward f for that much longer.
- It makes three requests for each chunk that it skips and its peers still hold, 32 at once. A peer that hangs delays it by 2 s.
- It must reach f+1 members' public URLs, or an archive that has the first chunk.
- A watcher or follower with no archive keeps batches for at least as long as members do, whatever its own retention, and up to one log file longer.

**Limits.** A skipped chunk is checked by its certified headers and its length. Reading its data would cost what skipping saves. A follower with `--skip-history` and `--source` or `--settled-only` still begins at the settled batch,
as its sources need hold nothing earlier.

**Rejected on paper.** Beginning at batch 1 while no archive answers either waits for batches that peers have pruned, or replays the history. Probing peers for their oldest batch takes a slow answer for a missing batch, and then skips it.
Trusting the named follower's word for its archive would rest the last copy on one process.
