# Members with new disks vouched for an old copy of the ledger

**How it showed.** An independent tester gave two members of four new disks, in turn, while the ledger was down, and then started it on old copies. It signed after 2 s and gave a slot a second
receipt, although a member with the first called after 6 s.

**Cause.** Any member that showed a round vouched, and a member with a new disk borrows one from a peer ([199](199-feeds-stopped-while-the-ledger-was-down.md)), without the receipt. Four relatives had the same effect:
an old copy told such a member its round and was started again; a ledger that had restarted told no receipt from before; anyone vouched for a directory without a round; and a damaged `ledger-seen` fell back to its older slot.

**Fix.** A member vouches only with a complete memory (G22b): one that set-up made, or that a ledger has filled after its own wait. The ledger starts with its newest receipt.
Set-up's mark is what lets a new network start in 2 s. The ledger alone cannot tell new members from wiped ones.

**Tests.** `a_member_with_a_new_disk_vouches_only_once_a_ledger_whose_wait_is_over_has_told_it`, and the three after it.

**Cost.** If more than f members lose their disks during one outage of the ledger, its next start waits the full 20 s. `Signed` has a new field, and `ledger-seen` uses a byte that was zero, so an earlier file reads as not complete.

**What is left.** A member whose `ledger-seen` is an intact old copy, or could not be written, still vouches, and counts as faulty.
