# 476. A full mirror gave up the only batches that needed it

**How it showed.** An independent tester let another program fill four members' mirrors while the ledger was down, and then removed every `data`. Each mirror had deleted its copies of the
300 unposted batches and kept posted ones, so 300 confirmed transactions never settled. The build before [475](475-copies-give-way.md) lost none.

**Cause.** Since 475 a mirror holds two rounds of posted batches and does not know which they are. It gave up the newest copies first, and posted copies could also leave no room for a new one.

**Fix (W20).** The mirror is told the posted height again, and keeps a note of it for a start during an outage. That height is not signed, so it deletes nothing from a mirror that has room.
It only orders the copies: posted ones go first, oldest first, and an unposted batch pushes them out. Unposted ones go only if that is not enough.

**Tests.** `posted_copies_give_way_before_unposted_ones` and `unposted_batches_push_posted_copies_out_of_a_full_mirror` both failed before the fix. `a_false_posted_height_costs_a_mirror_that_has_room_no_copies` guards what 475 fixed.
The tests that mount a small file system used to pass in silence on a host that forbids it. They now print a warning there, and fail if `CI` is set.

**Cost.** A small write without a sync in each pass that sees a new posted height. A pass on a full mirror lists the directory once, and reads from the log each batch whose copy it gives up. We have not measured either.

**Limits.** On a mirror with less than 320 MiB of room, an impostor at the ledger's address can still make it keep the wrong copies. Too low a height brings back the order of 475. Too high a height stops new batches from
pushing out posted ones, and once those are gone the oldest unposted copies go instead of the newest. A crash that tears the note acts as too low a height until the ledger answers. Only a signed posted height would close this.
