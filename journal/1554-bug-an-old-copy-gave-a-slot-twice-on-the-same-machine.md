# 1554. Bug: an old copy gave a slot twice, on the machine that had given it

**Found by** a review. An independent tester stopped the members, put back both directories, and got two receipts for `1:0`.

**Cause.** Only witnesses could tell the ledger that its directories were old. [1223](1223-bug-an-old-copy-gave-up-on-its-witnesses-too-soon.md) called the rest impossible. But that argument assumes that the ledger has nothing besides its directories, which was a choice.

**Fix.** The run note (G22j). Before anything is released, the ledger writes that position to a file outside both directories. A start that is behind it catches up, and so waits for a quorum.
It must also reach the last receipt that has left. So what was signed while no member was in reach is no longer lost in silence: the ledger names the slot, and waits for the true directory or for its operator.

| option | verdict |
|---|---|
| Take any two directories with new inodes for old. | It works after a boot too. But it stops forcing after an honest move of both while the committee is silent (P8), and misses a snapshot of a volume. |
| Keep the note beside the key. | That place is often read-only, or is restored with the directories. |
| Require every released round, and not only receipts. | An empty round that closed while members were down would need an operator. |

**Tests.** `old_copies_give_no_slot_again_though_no_witness_has_seen_its_receipt` and `old_copies_that_lack_only_rounds_wait_for_a_quorum_and_no_operator`.

**Cost.** One small write, not synced, for each release and each receipt, and ten a second besides. An old copy that would have signed twice now refuses until it is whole.

## What stays open, and why

- **No note and no witness**, as after a power cut or on a new machine. The [two runs](../docs/spec/ledger.md#what-no-design-can-know) then have the same disks, clocks and messages. Any further disk is one more that can be restored or lost. The same holds for what left while no witness was in reach.
- **A forced transaction that nobody kept.** Its round's header commits to its bytes and signature, the log must contain them (G4), and they are on no disk. Going on contradicts the receipt, so the ledger can only stop or break its word, and leaves that to the operator.
  To prevent it, a receipt would have to wait for a member, against P8. Its sender may still have the bytes, but no promise can rest on a sender's return.
- **A full backup.** [542](542-no-backup-holds-all-that-is-forced.md) built a larger one, and shows that no size is enough.
- **One copy while a directory is filled again.** After the loss of one of two disks there is one copy of the past until it has been copied, however fast that is. Nothing new is acknowledged with one copy (G12, G24a). It breaks no promise, as those allow one fault at a time.
