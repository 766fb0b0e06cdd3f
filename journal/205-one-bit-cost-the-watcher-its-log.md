# One bit cost a watcher its log, and one bad file its start

**How it showed.** With one bit flipped in its oldest batch, a watcher set its whole log aside, and with it the only copy of a confirmed payment, which never
settled. With an empty file in `held/` it did not start.

**Cause.** A follower counted on reading everything again, which is false just when a watcher matters. And it read its small files all or nothing.

**Fix.** It keeps its log, whatever is damaged. If the duplicate check needs a damaged batch, the chain waits for the repair, which then also asks the sources.
The test of that found that a duplicate used to go unreported if its first batch was damaged.
Held files are verified at a start, as one that decoded but did not verify would have blocked all behind it. A bad one is logged and left
alone. A bad alarm file, which also stopped the start, counts as an alarm.

**Tests.** `damage_to_its_oldest_batch_does_not_cost_the_only_copy_of_a_later_one`,
`a_damaged_batch_with_live_ids_is_fetched_from_the_members_and_its_ids_still_count`, and `damaged_files_stop_no_start_and_hide_no_other_claim`.

**Cost.** A start verifies one certificate for each held file, which takes seconds if there are thousands. The claim in a damaged file is lost, and its merchant must hand it in again.
