# A leader could plant a record in the file of openings

**How it showed.** An independent tester suspected it, and a test confirmed it. A leader chooses 2 KiB of recovery nonces, which go into its checkpoint, and so into `openings`.
A start that meets damage or a torn write searches for the next record, and found one that the leader had written there. If that was no link, every start failed as `Unreadable`. If it was one, it was believed.

**Cause.** The marker and the checksum of [300](300-openings-outlast-a-bad-disk.md) are public, and the bytes around them were the leader's.

**Fix.** Each record has 16 random bytes, with which its link is masked, as in WebSocket frames. They are drawn after the leader has chosen, so it controls no stored byte.

**What we did not choose.** To skip a record that is no link would leave false links, which can replace true ones. To escape the marker would let one flipped bit restore it.

**Tests.** `a_record_that_a_leader_hides_in_a_checkpoint_is_not_found_after_damage_or_a_torn_write`, which failed before, and `a_record_without_a_mask_is_still_read`.

**Cost.** 16 bytes a record, and a new marker. The old records are still read, so one that was planted before this build stays until the file is next written anew. An earlier build takes the new records for damage.
