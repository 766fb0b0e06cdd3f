# The follower of a new archive filled its disk, and stayed down

**Who found it.** An independent tester.

**How it showed.** It fetched the history faster than its bucket took it, filled its disk within seconds, and failed at every later start.

**The cause.** Followers and watchers had no minimum of free disk, and nothing made their log wait for pruning.

**The fix.** They have `--min-free-disk-mib`, 128 by default. Below it the log waits, and the status says `disk_full` (W32). Two more things could have made that wait endless, as the log's own time stands still. So the retention yields to a filling disk, as a member's does. And a follower that waits prunes what the ledger has settled, without the batch that absorbs that round, which may be more than a disk away. It keeps the ids of those batches.

Our first version of the wait for its copy of the rounds measured the room only after a write had failed. One run in ten made room in between, and the follower exited. It now measures before the write too.

**What it cost.** A follower needs 136 MiB more of its disk. With less than 256 MiB free, it keeps batches for less than `--retention-seconds`.

**The tests.** All of `crates/follower/tests/follower/space.rs`.
