# 1653. Bug: a repeat of a confirmed transaction was refused as overloaded

**Seen.** An independent tester repeated confirmed transactions behind a growing backlog. Two in five got `overloaded`.

**Cause.** A member looked for repeats only among the transactions that its lane had room for.

**Fix.** It looks among the others too. Those that the log answers take room among what waits for the disk, and with none there they get `already_sequenced`.
Looking up only a bounded number was rejected, as a client that retries after a crash repeats everything.

**Cost.** A transaction that is refused for want of room is now hashed, and its id looked up in memory, in its own address's share of the network threads. One that is over its client's rate is still refused unread.

**Test.** `a_repeat_behind_a_full_backlog_gets_its_position`, which was first an expected failure.
