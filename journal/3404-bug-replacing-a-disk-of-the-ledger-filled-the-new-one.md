# Replacing a disk of the ledger filled the new one

**Who found it.** An independent tester.

**How it showed.** The ledger had 900 MiB of unsettled batches, and 595 MiB free on each of two equal disks. One was replaced. The copy filled it, and every later start failed.

**The cause.** Unsettled batches go first to `recent/`, and then to the store. A file of `recent/` went only once the store had passed its whole window of 1,024 heights, so all of them were on the disk twice. Each restart copied them again, and nothing looked at the room.

**The fix.** A file is closed at 8 MiB and renamed after its last batch, so it goes as soon as the store has that. A restart reads what earlier starts copied, and copies only the rest. The copy waits below a quarter of the minimum (W32), also at a start.

The report suggested waiting at the minimum itself. But a ledger that is short has a source that is below its minimum too, and a new disk of the same size could then never be filled.

**What it cost.** A restart during the copy reads `recent/` once. On a new disk that 0.3.0 has already filled, the ledger says that `recent` may be deleted while the other directory is whole.

**The tests.** `unsettled_batches_take_room_only_once_on_a_new_disk` and `a_restart_does_not_copy_the_unsettled_batches_again`.
