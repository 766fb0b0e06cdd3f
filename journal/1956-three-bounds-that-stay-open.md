# 1956. Three bounds that stay open

**Found by** reviews. We built no fix for any of these.

**A lane fills every disk.** The idea that was left ([409](409-a-review-of-what-we-called-impossible.md)) is a limit on the committee's bytes a second, shared among lanes. The attack writes 120 MB a second.
An honest 500,000 transactions a second write 190, and members [cannot tell the two apart](445-no-rule-about-copies-bounds-what-a-lane-writes.md). So no default both stops the attack and carries the loads that we report.
A limit that each network sets for itself would work, in the committee file.

**Blocks of failed views.** A block that a member has voted for may have a QC that it has not seen, so it must stay available. Keeping it only on disk needs a way for the replica to read one back, which it has only at a start.
`known_issue_blocks_of_failed_views_stay_in_memory_until_the_log_grows` now shows the growth.

**383 MiB under a lane of copies** ([1110](1110-margins-of-the-tests-with-real-processes.md)) is still not explained.
