# 480. Posts that had shrunk stayed small while the ledger's disk was slow

**How it showed.** An independent tester found it, in the fix of [435](435-probes-shrink-on-a-narrow-link.md). Four members certify 200 kB a second. The ledger's syncs hang for 170 s, and then take 1.5 s each, as on a failing volume.
Members then posted under one batch a second of the 20 that were certified, for as long as the disk stayed slow. Nothing was lost.

**Cause.** To a member, a hung disk looks like a narrow link: its posts time out, and its polls find the ledger at one height. So its posts shrank to 16 KiB.
They grew again only after an answer within 5 s. A post needs four or more syncs whatever its size, so none was that quick.

**Tried.** We let every answered post double the limit, however long it took. That ends the crawl, but each of the eight doublings takes a slow round trip.
These are the batches posted, in one run of each on a busy machine. The first row is the tester's. About 3,000 were certified at the start, and 5,000 at the end.

| seconds after the hang | 0 | 30 | 60 | 90 | 120 |
|---|---|---|---|---|---|
| shrink, and double after a quick answer (435) | 31 | 232 | 240 | 261 | 275 |
| shrink, and double after any answer | 31 | 287 | 329 | 968 | 3,562 |
| **a fixed size** | 34 | 290 | 3,013 | 4,021 | 4,291 |

So that rule still doubles the time to recover from an ordinary fault, and would not have closed the known issue either. We did not run it on a narrow link.

**Fix.** "ledger: shrink posts that time out while the ledger stands still" is undone. A slow disk can happen to any ledger, and the bug that shrinking narrowed needs a link of under 1 Mbit/s for each member.

**Test.** `posts_are_large_after_the_ledgers_disk_has_hung_and_while_it_stays_slow`. `probes_that_time_out_together_shrink_until_they_arrive` went with the rule that it tested.

**Cost.** `known_issue_probes_time_out_together_on_a_very_narrow_link` and its entry in the README are as they were before 435. On such a link, 435 saw nothing posted in four minutes.
