# 1798. Leads that the testers of the fixes from 1400 on left

Six independent testers ran the code before these fixes, or the fixes themselves. What they showed is fixed, or in [the known issues](../docs/known-issues.md). These are what they suspected, and had no time to show.

## Seen once

- An old copy of the ledger that was 12 epochs behind took 50 s to catch up, on busy cores.
- A watcher that restarted while its node hung showed `poster_failing` 0 after 40 s. That was before the fixes to posting.
- A ledger with no confirmed clock answers an expired transaction with `stalled`, whose advice is to force it.
- An HTTP/1 reader of a feed that sends a stray line break, and leaves, keeps its place until the next write.

## From reading

- `retire-keys` replaces a `member.key` that is a symbolic link, says `erased`, and leaves the old secret.
- With an existing `member.toml`, `setup join` ignores `--ethereum-url` and `--standby`.
- A new follower cannot use an archive whose first chunk a bucket's rule has deleted, as `--read-archive` excludes `--skip-history`.
- Any `--disown-once` makes the ledger ignore its whole run note. A locked note, which shows a second ledger with that key, gives only a warning. The note's name depends on how the key's path is spelled.
- Rust's `Stream::sign` judges the room for a predecessor's id by the pinned committee. Python's and TypeScript's wallets refuse a lifetime within a raised limit, in a new process.
- One forged batch may keep a search for a fate failing after its server is honest again. The limit of 16 searches may evict a wallet's before it ends.
- A provider that silently cuts its logs short never makes the pages shrink.

## Not tried

No tester has tried entries 1419, 1455 to 1499, 1520 and later on Ethereum, 1558 to 1567, 1611 to 1618 or 1700 to 1720, or the second versions of 1650, 1654 and the run note.
Nor has anyone tried power cuts, over eight members through a change of committee, a real S3 or a real geth. The fault player's run `providers` has been played once, on busy cores, where it missed only the checks of latency.
