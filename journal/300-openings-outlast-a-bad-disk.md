# One failed read or bad bit erased the openings

**How it showed.** An independent tester forked an early certificate with two twins of four, and restarted the rival's one honest signer. After one `EIO` on `openings`, or one bad bit in a stale link,
the start cut the file to nothing, and nobody could be named. So it went for 15 of 45 random flips. The tester also saw a member exit within 2 s when another program filled its disk, and read that an
early share might leave before a fetched opening was on disk.

**Cause.** A failed read counted as an empty file, and parsing stopped and cut at the first error. [208](208-f-plus-one-members-forked-and-were-not-named.md) had argued that other honest signers keep the same, which is false in just the case that A4 is for.
The file had no room reserved. Only derived batches were kept, though an early share does not wait for the log (D2) that has the fetched ones.

**Fix.** A failed read stops the start (W15). Records have a marker and a checksum, and every append has them twice, 4 KiB apart. A start logs and skips damage, cuts nothing (W16), and saves again what is still needed.
4 MiB are reserved, and a rewrite that finds no room is put off. A failed save leaves its links unsaved, so the other disk thread cannot take them for durable. Fetched batches are kept like derived ones.

**Tests.** `a_failed_read_of_the_openings_stops_the_start_and_loses_none`, `no_bad_bit_or_lost_block_costs_an_opening_and_the_start_destroys_nothing`, `openings_are_saved_on_a_disk_that_has_filled_since_the_start`
and `a_member_keeps_an_opening_that_it_has_fetched_until_its_log_has_it`. Each failed before. The last confirmed the lead: the share does leave.

**Cost.** Twice the bytes and 4 KiB for each append, with no more syncs, and 4 MiB of disk. A member that catches up syncs once more for each write that has an opening. On a full disk it still stops once the reserve is spent.
Damage is logged at each start until the file is next written anew, and is not in the metric of damage. No release had the old layout, and such a file counts as damage.
