# 2226. Two leads about empty logs

Both came from an independent tester's reading of the code. We changed nothing.

**A joiner has no fallback after 10 s.** With the stand-in, a member that has a seat stops waiting for archives and peers' URLs, because the committee may need its vote. A joiner has no vote, and gets that fallback with its seat.
Until then it waits with a warning, as X13 says, and so skips nothing that may not be kept. X13 now says whose wait is bounded. This is by reading, and we ran nothing.

**`--skip-history` with a stale archive.** While the ledger is silent, such a follower begins where the archive ends ([2125](2125-bug-skipping-history-needed-the-ledger.md)), and members may have pruned what follows.
On Ethereum we gave one a copy that ended at height 128, when members began at 647, and kept its node down for 15 s. It caught up 39 s after the node was back, and served the settled payments that we sampled.
The watcher at the ledger's URL had the whole log. We did not run the case in which only an archive that the follower was not given has the gap. By the code it then stalls, until it gets that archive or an empty directory.
