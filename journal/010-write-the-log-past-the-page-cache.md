# Write the log past the page cache

## The problem

Three syncs lie on every transaction's path, about 150 a second in each member. A local committee
puts 31 such writers on one disk, and they share the cores with everything else.

## What we tried

`time target/release/examples/commits STORES BODY_KIB` (an example of `larkspur-store`). Each store
commits a body and two small frames every 20 ms, 150 times. All stores start together, which is the
worst case. The variants were one-line edits of `log_file.rs`: no `O_DIRECT`, no `fallocate`. The
machine was a 32-core VM with ext4, shared with other work.

31 stores, 320 KiB, three alternating runs of each, load average 5 to 11:

| | p50, ms | p99, ms | system CPU, s |
|---|---|---|---|
| buffered, appending | 2.0-2.4 | 9.8-12.4 | 3.8-5.4 |
| buffered, `fallocate` | 1.7-1.9 | 7.9-9.6 | 3.5-3.7 |
| direct, appending | 2.3-2.6 | 13.9-14.1 | 2.6-3.3 |
| **direct, `fallocate`** | 1.9-2.4 | 13.2-13.9 | 2.2-2.8 |

31 stores, 800 KiB, two runs of each, load average 25 to 57. The disk could not keep up: 3 s of
writes took 7.4 to 8.1 s either way.

| | p50, ms | p99, ms | system CPU, s |
|---|---|---|---|
| buffered, `fallocate` | 6.7, 7.5 | 31, 33 | 10.9, 17.4 |
| **direct, `fallocate`** | 9.5, 10.5 | 24, 31 | 3.2, 3.7 |

One store alone gave a p50 of 0.5 and 3.7 ms buffered, and 2.4 and 3.8 ms direct. Other users of the
disk decided those, so they show nothing.

## The choice

Direct I/O into files that a background thread has reserved. It is the cheapest in CPU, by a wide
margin at high rates, and CPU is what limits a local committee. It also keeps a log that is hardly
ever read out of the page cache. Reads are direct too, so the two never disagree. Where `O_DIRECT` is
refused, the same code runs buffered.

## What we guessed wrong

We expected the same latency for a fifth of the CPU. At 320 KiB the saving is about a third, and
buffered writes had the better p99, by 4 to 5 ms. If the wait matters more than CPU on a real
member's disk, measure this again there. We did not build recycling of old files: their stale frames
would complicate recovery.
