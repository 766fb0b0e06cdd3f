# Members vouched with a memory that they had reason to distrust

**How it showed.** An independent tester repeated the run of [292](292-wiped-members-vouched-for-an-old-ledger.md) with three other faults on the two members. Each time the old ledger gave a slot a second receipt after 2 s.

**Cause.** After a failed read of `ledger-seen` the count of writes began again, so at the next start the stale slot won. A file cut to one slot looked like the one that set-up made.
And when a mirror showed `data` to be old, only the store knew.

**Fix.** A write that starts the count empties the file and fills both slots, and only a file with two intact slots is complete. A member whose `data` is behind its mirror
clears the mark before the store repairs itself, as that ends the proof (G22a, G22b).

**Tests.** `a_member_whose_newer_slot_is_cut_off_does_not_vouch_with_the_older`, the one after it, and `members_whose_data_is_older_than_their_mirrors_do_not_vouch`.

**Cost.** One more sync when the file is made. An earlier file with one slot reads as not complete, which can make one start of the ledger wait the full 20 s.

**What is left.** A mirror proves nothing about a `data` that has missed at most one write of the safety state. That member vouches, and counts as faulty, like any whose disk is old.
