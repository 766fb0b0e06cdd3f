# Evidence missed pruned openings and halted members

An independent tester found all of these with real twins.

| how it showed | cause | fix | test, which failed before |
|---|---|---|---|
| `larkspur evidence` named nobody once the honest signer had pruned the opening. | Each source was searched alone, and the ledger was asked only for heights that it had not settled. | The ledger is asked no higher than it has settled, and for each header that a member has pruned. | `the_ledger_supplies_a_pruned_opening_or_its_parent` |
| A watcher raised no alarm beside a halted member. | It asked only for `Status`. | It falls back to `Forensics`. | `the_side_of_a_fork_that_only_a_halted_member_has_raises_the_alarm` |
| A halt reported false damage, and left the mirror behind. | The store was opened again without the mirror. | Both places open it in one way. | `so_does_a_member_that_has_halted`, now with a mirror |

**Cost.** One call for the ledger's status before each header that evidence asks of it, and one more call for each poll of a source that gives no status.

**Left open.** Two gaps of [208](208-f-plus-one-members-forked-and-were-not-named.md) are now known issues, and we did not try to close them. One file alone shows nothing while the other side has only early certificates, as members keep none. Two early certificates at
distant heights show nothing, as evidence has no field for the path between them. Each needs a new format.

The tester also stopped a committee for good by losing every member's `data`, with all mirrors current. The README and the runbook had promised more than a mirror gives: it holds no blocks.
To go on would mean giving up a block that may be committed, so that is a known issue too.
