# 586. Three mistakes on the command line

An independent tester found these while holding the operators' guides against real processes ([552](552-stale-statements-in-the-operators-guides.md)).

| how it showed | cause and fix | test |
|---|---|---|
| `ledger --round-seconds 1e19` panicked. | The signing delay was computed from the round before the round was checked. That product now saturates, so the check is reached. | `the_ledger_refuses_an_enormous_round_without_a_panic` |
| `setup committee` accepted `--max-lifetime-ms 0`, which leaves no time to sequence a transaction. | The flag had no lower bound. It is now 1. | `no_committee_is_assembled_with_a_lifetime_of_zero` |
| `setup ledger` in a member's directory made its key and both its directories, and then failed on `entry.json`. | The entry is written last. `setup ledger` and `setup member` now first refuse a directory that has one. | `a_directory_that_has_an_entry_gets_no_second_key` |

Each test failed before its fix, and the fixes cost nothing.

**What is left.** What verifiers accept is unchanged, so a committee file that was edited by hand may still have a lifetime of 0. The flag also takes lifetimes that are too short to be useful.
`setup check` prints the limits for every operator to read.
