# 334. Five faults of the ledger's catch-up

An independent tester found them in [327](327-an-old-ledger-catches-up.md). None gave a wrong answer, but each stopped forcing and settlement.

| how it showed | cause | fix | test |
|---|---|---|---|
| Two members were wiped in turn while the ledger was down. The copy had everything back, and never went on. | A wiped member vouches only after a running ledger has answered it. | After the bounded wait, a quorum that has called is enough. | `members_that_have_lost_their_memories_end_a_catch_up_after_the_bounded_wait` |
| After a burst of 2.6 MB, a quorum showed receipts whose transactions no member had. | A backup moved 128 KiB a round trip, and the receipt did not wait for it. | It moves 512 KiB, and a receipt waits for the transaction too. | `a_receipt_waits_for_a_member_that_shows_it_and_lacks_its_transaction` |
| Members that had two rounds only from blocks could not give the first back. | Only the ledger's answers filled the backup. | So do blocks and peers. | `members_give_back_rounds_that_they_have_had_only_from_blocks` |
| The true directory beside the old mirror waited for a quorum. | It took the mirror's target, and was exactly at it. | A target that only one directory has ends when it is reached. | `the_true_directory_does_not_take_the_target_of_an_old_mirror` |

Two more came later. The tester saw each transaction in a backup keep its whole message in memory, so they are now copied (`it_does_not_keep_the_message_that_brought_a_transaction`).
And in our own run of five rollbacks with seven members, the audit saw the posted height fall, as the catch-up ended before the unsettled batches were back. It now waits for
those (`a_catch_up_waits_for_batches_that_were_posted_and_not_settled`).

**Cost.** In a rush, a receipt can wait its full 500 ms, and backups take more of members' links. A vote for a block that absorbs a round can wait for one more sync.

**What is left.** `forced` has one record for each sync, so a directory that has caught up differs in its layout from the true one, and the pair is refused as diverged. If the numbers of records happened to agree, the
start would not notice, and reads of those rounds could fail. A record for each transaction would mend both. But G23 recognises a write that never left by its being one record, so that rule must change first. It is a known issue.

**What the repair for the true directory broke.** Another independent tester replaced the mirror of a copy that was at its target, and waited for a quorum. Only one directory then had the file, so the ledger
took itself for the true one, and gave a slot twice. A directory that is behind now gets the file before it is restored (`a_copy_at_its_target_still_waits_for_a_quorum_after_one_directory_is_replaced`).
