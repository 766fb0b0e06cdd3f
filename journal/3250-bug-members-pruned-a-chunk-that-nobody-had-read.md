# 3250. Bug: members pruned a chunk that nobody had read

**Found by** an independent tester, on Ethereum, in three ways.

**Seen.** Some bytes of an archived chunk went bad after the follower had pruned it, while members still had it. They deleted it all the same, and settled transactions were gone for good.

| what it took | why nobody kept the chunk |
|---|---|
| f+1 neighbours were replaced or wiped in turn | Its readers were their successors, whose logs began after it. |
| Its readers left the committee | A leaver pruned as member 0, even the chunk that it was waiting for. |
| Fewer copies | Its readers kept it, but held only 119 of its 161 parts. |

**Cause.** Members c to c+f read chunk c, and the rest checked its length. Nothing showed that those readers held its payloads. An empty log, an owed batch and a follower without an archive of its own went by the length alone, so four disks that were lost in turn would have lost the chunk too.

**Fix.** There is one check of an archived chunk, and it verifies the data. Every node runs it itself before it prunes, leaves, skips a batch or stops owing one. So a member's `oldest_height` now means that an honest node has seen the earlier batches intact, which is what those who go by it had assumed.
A follower that only reads an archive prunes by that archive on Ethereum. A leaver names the chunk that it waits for, and the writer asks the members of every epoch, so the repair does not wait for a scrub.

| option | why not |
|---|---|
| Count as readers only members whose logs reach the chunk | With fewer copies, a log can reach it and lack the payloads. |
| Have f+1 holders of each part say that they have read it | It needs a new message, and a record of who holds what. A reader may still be wiped a moment later. |
| Compare only the parts that a member holds | The object has no index of parts, and the saving is only with fewer copies. |

None of those was built.

**Cost.** These figures are computed from the log's size, at 380 bytes a transaction, and were not measured.

| with 31 members | before | after |
|---|---|---|
| Reads of each archive, in multiples of the log | 11 | 31 |
| The same at 40,000 transactions a second | 170 MB/s | 470 MB/s |
| The same at 250,000 | 1.0 GB/s | 2.9 GB/s |
| One member's share of that | 34 MB/s | 95 MB/s |

With fewer copies, that takes back much of what a member saves on its downlink, though none of it is on the path of a confirmation. The writer reads each chunk back twice.
On Ethereum, an empty log first reads the archive from where the members' logs begin, which by default is an hour of the log: 55 GB at 40,000 a second. A wiped member counts toward f meanwhile. With the stand-in it reads 64 chunks, and then goes by the archives' heads as before, since the ledger verifies each chunk itself.

**Tests.** `every_member_reads_a_chunk_before_it_prunes_it`, `a_wiped_member_fetches_a_chunk_whose_archived_bytes_are_wrong`, `a_leaver_names_the_chunk_that_it_waits_for` and `the_chunk_that_a_leaver_waits_for_is_repaired_ahead_of_the_scrub`.
