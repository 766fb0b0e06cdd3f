# 423. A member that stopped during a stall of the ledger pruned nothing

**How it showed.** An independent tester found it. A member's disk filled while the ledger was stalled. Once the ledger had settled all that, its peers pruned, but it could not: it needed room to catch up, and had to catch up to make room.

**Cause.** A batch may go once a settled batch has absorbed a round that closed after its ids expired (W5). The member looked for that batch only in its own log.

**Fix.** While its log stands still behind the settled one, it reads the last settled batch from the ledger, and goes by that. That batch becomes its floor, as in all pruning, so it derives nothing up to there (R9).
The floor may now lie beyond the log, so it holds at once, and not only after a restart. The member first compares its newest header with the ledger's, as a log that is a rival of the settled one is evidence.

**Why it is safe.** No batch above the floor can claim a pruned id (S5). Those up to the floor are settled, and are fetched. The ids stay in their runs until the log passes that round (W9), so fetched batches are still checked for duplicates.

**Tests.** `a_member_that_stopped_during_a_stall_of_the_ledger_prunes_before_it_catches_up` was the known issue's test, and the member now goes on to catch up. `pruning_by_a_batch_beyond_the_log_forbids_deriving_up_to_it` is for the store's floor, and
`a_member_derives_nothing_up_to_the_floor_of_its_index` for the signer's side. The simulator prunes only by a member's own log.

**Cost.** Such a member reads two batches from the ledger in each round. If one of its runs is damaged before it has caught up, it takes the settled batches' word that they repeat none of those ids, as after a midway start (R4).
