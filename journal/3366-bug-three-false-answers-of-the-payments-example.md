# 3366. Bug: three false answers of the payments example

**Found by** an independent tester.

**A balance from half a commit.** While a copy caught up, `/v1/accounts` gave one commit's height with the next one's balance. Fjall inserts a batch item by item, and a flush or compaction that ends meanwhile publishes a later sequence number, so new snapshots see a part.
The writer now takes a snapshot before each commit, and readers get that one until the commit has ended. A lock round the commit would have made every read wait for a sync. The test is `a_snapshot_has_all_of_a_commit_or_none_although_a_compaction_ends_meanwhile`.

**`"settled": false` for ever on Ethereum.** The program had no Ethereum node, so its feed skipped every round. It now takes `--ethereum-url`, which also allows `--settled-only`. Without one it warns, and `settled` is null. `a_copy_that_sees_no_rounds_does_not_say_what_is_settled` tests the second case. The first was run only by hand.

**"Another network", or silence, with a later committee file.** A committee file verifies no batch of an earlier epoch. A copy whose state was older told its operator to delete that state, and an empty one served zeros for ever. The runner now stops with `LaterCommittee`, which names the epoch whose file it needs. The test is `a_committee_file_that_is_later_than_the_state_is_named_as_the_fault`.

**Left.** A new copy still cannot run with only a later file. For that, a feed must prove earlier batches by the settled history, which we had no time to build. `known_issue_a_new_copy_of_an_application_needs_the_first_committee_file` shows it.

**Cost.** The example links the Ethereum crate.
