# 3041. The ledger and its readers at 600,000 a second

## The problem

On 31 machines the benchmark's checker was 11 to 20 s behind, and the ledger took in a tenth less than the log grew when its host was busy ([2962](2962-fewer-copies-on-31-machines.md)). The target is 5 s.

## Which stage was serial

**The checker was not the limit, as [2661](2661-what-keeps-up-downstream.md) had it.** In those runs it used 1.0 to 2.0 of its eight cores. Its rate followed the cores that were stolen from the *ledger*: 206 MB/s at 0.9, and 112 at 2.4.
The ledger gave one address two threads, and each batch took four direct reads, one after another, on a disk that was being written. We reason that they waited for it: no trace shows that.
On machines without IFMA the checker is the limit, as it took five cores at 240,000 a second.

**Intake has two serial stages**, which were each busy for over half of a run that had a backlog: the writer, which looks up and indexes ids, and the thread that commits to both stores and then stores trees. Rounds that closed up to 1.1 s late suggest the same on the machines.
Over half of the writer's profile is adding ids to its two indexes.

## Each change alone

    cargo run --release -p larkspur-ledger --example posting -- --rate 600000 --seconds 1 --backlog-seconds 10 --round-trip-ms 0

These are three runs of each, in turn, on an idle machine of 32 cores with a real disk. The log grows by 229 MB/s. The rate includes over a second before anybody posts, so it understates a change.

| | posted, MB/s | the writer was busy, s | the commit, s | |
|---|---|---|---|---|
| Before | 332, 408, 384 | 3.6, 3.4, 3.9 | 5.3, 3.8, 4.1 | |
| The second index on another thread | 409, 410, 419 | **3.1, 3.2, 3.2** | 3.8, 4.0, 3.9 | Kept |
| Trees stored while the next batches are committed | 419, 400, 401 | 3.6, 3.7, 3.5 | **3.1, 3.2, 3.2** | Kept |
| The store keeps a buffer of over 32 MiB between frames | 399, 375, 397 | 3.7, 4.2, 3.8 | 3.8, 4.1, 3.9 | No gain |
| All three | 424, 412, 420 | 3.1, 3.4, 3.3 | 3.1, 3.3, 3.1 | |

| the feed, with `--stripes 16` and a backlog of 6 s | MB/s | |
|---|---|---|
| With only the three above | 1,401, 1,295, 1,350 | |
| Four threads for an address, of eight | 1,781, 1,713, 1,839 | Kept |
| The header is taken from the batch, which spares a read | 1,462, 1,423, 1,559 | Kept |

On four shared cores the first three showed nothing, as they move work and save none. An allocator that keeps freed memory gave 284 and 288 MB/s there, against 238 and 275. That is within the noise, and it would never give memory back, so we left it.

## An archiving follower

With `--example readers -- --rate 600000 --megabytes 1500 --round-trip-ms 0`, a follower read, stored and archived 303 MB/s on a real disk, on four cores that it shared with its ledger. That is one run.
Its profile is flat: clearing new pages 23%, hashing 18%, copying 8%. We changed nothing in it.

**Neither it nor these changes have run beside 31 machines at the peak, so the target of 5 s is not shown.**

## Suspected issues

- **A running ledger never read `recent/`.** That was true: a new test timed out. The copying now looks there once wherever it stops.
- **Many addresses may slow settlement.** We gave the ledger one core, and had 40 addresses read its whole log over HTTP, which kept that core full. At 10,000 a second posting stayed within 0.2 s for 14 s.
  At 40,000 it seemed 1.0 s behind with four public threads and 1.5 s with eight, but the same count gave 0.9 s with no readers. So it is not shown at that rate, and stays suspected for higher ones.

## A distant member of a large committee

We left that known issue. Its test needs 300 batches in 10 s over connections that take 2 s to start. Even a window that doubled with each answer would bring about 225, so a member must keep to peers whose connections are warm.
R10 does the opposite on purpose: every peer is charged for its time, so that faulty ones cannot attract requests. That is no small change.
