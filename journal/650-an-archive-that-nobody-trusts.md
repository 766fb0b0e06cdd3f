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

[The manual](../docs/operate/archive.md#speed-and-size) has the figures. The first three runs on SeaweedFS wrote only 78 to 81 MB/s, below the 95 that we need. The server's log showed that it
stalls for 10 s while it makes a new bucket's volumes. A second run on the same server gave 218 MB/s where the first gave 34. Nothing in our code changed.

`verify` checks every certificate, though the last of a chain would prove the headers. Readers pass those certificates on, so an archive with a bad one is not whole. That costs 2 ms of one core for each batch.

With four members, the load, a follower and SeaweedFS all on three cores, in the dev profile, 4,000 transactions a second ran for 50 s. The archive was at most 1 s behind, also just after the follower was killed.
It was 10 s behind after the server had been paused for 10 s, and level 2 s later. All 200,000 transactions verified.
A new follower then took 3.6 s to read those 77 MB, which is 55,000 transactions a second, on a busy machine. We want 500,000, and have not looked for the limit. The reader alone gives 940,000 from that server.

The first `--read-archive` stopped a few batches short of the archive's end, for good. `try_buffered` passes on a stream's failure, here the missing next chunk, ahead of the items still being checked.
