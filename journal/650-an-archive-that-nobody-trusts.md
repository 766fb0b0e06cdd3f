# An archive that nobody trusts

## The problem

The stand-in ledger held the only copy of history. It never prunes, and a contract on Ethereum would hold no data at all. History needs a home that is cheap, that anyone can
copy, and that nobody has to trust. At 250,000 transactions a second that is 95 MB/s, in 45 batches a second.

## The layout

| option | for | against |
|---|---|---|
| An object for each batch | No tail | 45 writes a second, and 1.4 billion objects a year, mostly tiny at a light load |
| Objects of a fixed size | Even writes | A reader needs an index or a listing, and two writers cut in different places |
| **32 heights in two objects** | Names follow from heights. `batches/` has no certificates, so every honest writer makes the same bytes. | Up to 31 batches wait, which is half a minute when idle |

Before building it, we timed `object_store` 0.14.3 alone, with 64 MiB objects on three cores. SeaweedFS took 167 to 200 MB/s one at a time and 217 to 317 four at a time, and gave
664 to 935. A synced directory took 845 to 1,900. Fifty races of four creates had one winner each, on both. One core checks 480 to 560 MB/s of batches. So four at a time is enough.

The first design had flat names. That is 44 million files a year in one directory, so names now have a level for each 10,000.

## What a writer may overwrite

The first design said: if an object exists and does not verify, replace it. But another network's archive does not verify either, and every `larkspur dev` makes a new network.
One wrong URL would have destroyed an archive, and an older build would have destroyed a newer one's objects. A label with the network and the version is not enough,
as one flipped bit in it would then block the repair for good. So each object has a checksum that also covers its name. What fails that is damage, and is replaced.
What passes it and is not ours is never touched.

## When to believe the store

| option | reads | catches a store that |
|---|---|---|
| Believe the acknowledgement | none | |
| Read back at once | everything once | never stored it, or stored wrong bytes |
| **Check the length at once, and read back just before pruning** | everything once | does those, or loses it at any time while the follower still has a copy |

The price of the last is that wrong bytes of the right length stay until the chunk is due, and for ever at a follower that never prunes. That follower still has the batches.
It keeps no state for any of this: `head` says where to go on writing, and the oldest batch on its disk where to go on reading back.

## Credentials

With no keys, the library asks a cloud's instance-metadata address, and `from_env` can also be sent to a container's or a token service's. We read seven settings ourselves, always
give the library a static provider, and refuse to start without keys. The cost is that instance roles do not work, and temporary keys take a restart.

The library also does not sync a directory unless asked, hashes a signed payload on the runtime's thread, and looks up names on the threads that the follower's disk needs. `location.rs` sets all three.

## What we measured, and guessed wrong

[The figures](#the-figures) are below. The first three runs on SeaweedFS wrote only 78 to 81 MB/s, below the 95 that we need. The server's log showed that it
stalls for 10 s while it makes a new bucket's volumes. A second run on the same server gave 218 MB/s where the first gave 34. Nothing in our code changed.

`verify` checks every certificate, though the last of a chain would prove the headers. Readers pass those certificates on, so an archive with a bad one is not whole. That costs 2 ms of one core for each batch.

With four members, the load, a follower and SeaweedFS all on three cores, in the dev profile, 4,000 transactions a second ran for 50 s. The archive was at most 1 s behind, also just after the follower was killed.
It was 10 s behind after the server had been paused for 10 s, and level 2 s later. All 200,000 transactions verified.
A new follower then took 3.6 s to read those 77 MB, which is 55,000 transactions a second, on a busy machine. We want 500,000, and have not looked for the limit. The reader alone gives 940,000 from that server.

The first `--read-archive` stopped a few batches short of the archive's end, for good. `try_buffered` passes on a stream's failure, here the missing next chunk, ahead of the items still being checked.

## The figures

At 250,000 transactions a second the log grows by 95 MB/s. These are MB/s of such batches, from 31 members, as the range of three runs:

| store | write | read back | read, with data checked | verify |
|---|---|---|---|---|
| A directory, synced; reads came from the page cache | 1,861 to 2,032 | 1,086 to 1,741 | 633 to 698 | 581 to 611 |
| SeaweedFS 4.18 on loopback | 235 to 306 | 489 to 616 | 358 to 412 | 312 to 345 |

They are from `cargo bench -p larkspur-archive --profile dev -- URL`, on three cores of an AMD EPYC that the server shared. `crates/archive/test-s3.sh COMMAND` starts that server.
Its first writes to a new bucket stall for 10 s, which the table leaves out. With nearly empty batches the certificates set the pace, and `verify` checks 1,500 batches a second.

`tools/bench-archive BINARY RATE SECONDS [URL]` archives a load from four members, and then times an empty follower that reads it. These are three runs of a release build on 32 cores, with the nodes' own data in memory.
The committee confirmed less than the 250,000 and 500,000 a second that were offered.

| store | confirmed a second | seconds behind the clock | the new follower reads, a second |
|---|---|---|---|
| SeaweedFS on loopback, for 30 s | 163,000 to 198,000 | 5 at most, then 0 to 1 | 1.2 to 1.5 million |
| A directory, for 14 s | 166,000 to 222,000 | 5 at most, then 0 to 2 | 1.2 to 1.8 million |

`tools/archive-faults.py` plays faults of an S3 archive under load, and then restores the ledger from it.
