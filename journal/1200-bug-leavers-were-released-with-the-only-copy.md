# 1200. Bug: on Ethereum, leavers were released with the only copy

**Found by** an independent tester.

**Seen.** All four members were replaced, as the manual says, while the archive's follower was down. Four seconds later each leaver said `standby`, and the joiners had begun their logs after a settled payment
that no archive had. No running member had it, and the follower, which never skips a batch, could prove nothing later either.

**Cause.** The stand-in stores what it settles, so the code took "settled" for "kept". A contract sees one header a round. Members' pruning had been given a gate by the archives. Nothing else had.

**Fix.** One rule, letting a batch go (X13). `Kept` in `crates/chain` is the answer, and `Custody` in `crates/archive` finds it. With the stand-in it is "all that is settled", and nobody is asked.
On Ethereum a leaver says `leaving` until `archive_copies` archives have each chunk from its oldest batch to the closing one, by the test that pruning uses, and it verifies all their data.
Joiners and watchers are in [1201](1201-bug-empty-logs-and-watchers-dropped-what-no-archive-had.md).

**Every other use of the settled height.** We searched all shipped code for `settled_height`, `HistoryBound` and `prune`.

| where | what it does with it | verdict |
|---|---|---|
| `member/src/run/standby.rs`, leaving | releases a leaver | Wrong. Fixed here. |
| `chain/src/start.rs`, for a replica and in standby, also after a lost batch (R17) | where an empty log begins | Wrong. Fixed in 1201. |
| `follower/src/rounds.rs`, with no `--archive` | prunes | Wrong. Fixed in 1201. |
| `follower/src/chain.rs`, a watcher or `--skip-history` | where an empty log begins | Wrong. Fixed in 1201. |
| `member/src/feeds.rs` | took an unknown settled height for 0 | Wrong on both ledgers. Fixed in [1202](1202-bug-a-spare-replayed-the-whole-history.md). |
| `member/src/pruning.rs`, both ways | prunes | Gated. A separate test of the kind of ledger is gone: the gate stays shut instead. |
| A follower with `--archive` | prunes | Gated by its read-back (X4). |
| `store/src/mirror/import.rs` | deletes the settled batches of a mirror of version 6 | Right: the release that wrote those had only the stand-in. |
| `epoch retire-keys` | erases keys | Right: keys are needed to settle, and not to keep. |
| `follower/src/claims.rs` and `rounds.rs`, `evidence`, the client's `inclusion.rs` and `source.rs` | read a settled header at the ledger's URL | They drop nothing. On Ethereum they fail while that follower is down. |
| The store's floor (W5), and repair (W11) | fetch and do not derive | They drop nothing, and ask peers too. |

**Test.** `leavers_stay_and_joiners_fetch_all_that_the_archive_lacks`. Without the fix the leaver says `standby`.

**Cost.** On Ethereum a leaver stays until the next committee has filled the closing batch's chunk, which takes an idle one up to 32 s, and for as long as an archive is down. It reads its whole log back once, which is an hour of it by default.
One with no `archives` stays until f+1 members have let its batches go.

**Rejected.** Going by the archive's `head` takes one request, but the head is only a hint, and lies beyond a chunk that was lost. Releasing a leaver once the joiners hold its batches would trust joiners of 0.2.0 not to skip.
