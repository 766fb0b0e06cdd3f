# 453: Repeats took the room of new transactions

**How it showed.** A reader of the code suspected it. In a test with a stuck disk, a new transaction never reached the replica once about 64 MiB of repeats waited.

**Cause.** A submission kept its room in admission until its answer. A repeat or an expired transaction passes the queue at once, so the rule against overload never saw it, and it then waited for the disk for up to 8 s.
All who show no token are one client, so a few addresses could keep that client's room full.

**Fix.** A submission that has to wait for the disk moves to a separate limit, of the same size and with the same shares. Beyond that it is answered at once: `pending` if it has a position, and `overloaded` if that is not known.

**Tests.** `repeats_that_wait_for_the_disk_take_no_room_from_new_transactions` and `nor_do_expired_transactions_that_wait_for_the_disk`.

**Cost.** Expired transactions can hold up to 16 MiB more with 31 members, and 112 MiB with four. A surplus repeat is refused after its signature's check, and not before it. Strangers' repeats can still crowd out other anonymous repeats.

**Not fixed: a repeat reads its whole batch.** We considered two ways, and built neither.

- *Build the tree from the stored ids.* The store keeps only 24 of each id's 40 bytes, so that needs a new format for members, followers and the ledger. It would still read and hash something for every entry of the batch.
- *Keep more trees in memory.* At the peak load 64 MiB hold 25 s of them. That would pass the test, and only move the edge.

A real fix stores the tree's inner nodes, in pieces with their own checksums. That is a new format too, for speed alone, at loads five times the peak.
