# Tell a torn write from damage, and keep the promises either way

## The problem

A log's usual rule is to drop a last frame whose checksum fails. But a bit that flips in the last
frame after its sync looks the same, and that frame may hold a vote that has left the member.
Dropping it would let an honest member vote twice. Refusing every bad last frame would instead turn
an ordinary power loss into a lost disk, perhaps on all members at once.

## Options

These were weighed on paper. Only the last was built.

- Promises in a file of their own. That is a second sync for every commit.
- A second copy of the whole frame. That doubles the writes.
- Two copies of only the promises, in different sectors of the frame, each a complete header with
  its own checksum. A small frame still fits in one 4 KiB block.

## The choice

The last: rules W2 to W4 of `docs/spec/storage.md`. Two things followed from it.

- Recovery searches for the second copy, through bytes that clients chose. So each copy starts with
  a random mark that never leaves the disk.
- Overwriting a torn frame could destroy the only copy of the newest promises, if the power fails
  again. So every start begins a new file.

## How we know

`cargo test -p larkspur-store` plays random histories against a model, then cuts, zeroes or flips
part of the last frame, flips a bit elsewhere, or deletes a file. We planted eight bugs, one at a
time, and the tests caught each:

| planted bug | one test that failed |
|---|---|
| only one stamp is written | `a_last_frame_with_holes_loses_only_itself` |
| a broken frame always ends the log | `a_frame_that_vanishes_before_the_last_is_damage` |
| reads skip their checksum | `a_flipped_bit_elsewhere_is_harmless_or_reported` |
| pruning ignores drafts and bodies | `an_early_body_outlives_the_batches_around_it` |
| pruning ignores live ids | `a_batch_stays_while_one_of_its_ids_is_live` |
| a run takes ids of uncommitted batches | `a_claim_whose_batch_was_never_committed_is_gone_after_a_restart` |
| ids are forgotten one entry early | `ids_go_only_when_leave_to_forget_is_durable_and_their_batches_are_pruned` |
| a run takes ids from the last frame | `a_flipped_bit_in_the_last_frame_loses_no_promise` |

These tests edit files after a clean close. They cannot see a missing sync. That takes a real loss
of power.

## What failed

One test flipped a bit in "the second file" and found no damage. The first file, which holds no
batch, had been pruned, so the bit was in a batch that the test did not read. It now names the file.
