# 403: The machine's clock stepped during CI

**How it showed.** CI failed in two tests of real processes that ran at the same time. The audit reported 6,337 violations, nearly all of `true_expired`, `log_time` and `posted_settles`.
`clients_are_served_whatever_a_member_says_to_its_peers` said that forced transactions took 3 to 5 rounds.

**Cause.** The wall clock stepped 16.3 s ahead while the steady clock stood still, as when a virtual machine is frozen. The ledger and the members all logged the step, within 14 ms of each other.
The checkers read the wall clock once, and time their records by the steady clock. So they held the nodes to a time that was 16 s behind, and the nodes were right.
No check of positions, settlement or proofs failed. A step played with `testing/faults/shim.c` makes both tests fail in the same way.

**Fix.** The tests were wrong. `test.sh` now runs each check under `tools/steady-clock`, which derives the wall clock from the steady one. With the same step beneath it, both pass. No limit,
workload or seed has changed, and nothing is run again. Making the checkers follow the wall clock would not do: a step is a fault that the run did not plan, and members doubt it for 30 s.

**Test.** `the_committee_confirms_throughout_a_lasting_step_of_every_clock` plays that fault on purpose, for the members' clocks. It passed before too. No test in CI steps the ledger's clock with theirs.

**A second flaw, found on the way.** The audit's faults counted from at most a second after its hosts were launched. At a load average of 200 the members were paused before they were ready, so nothing was recorded
during the silence, and a falsified record went uncaught. The hosts now get 10 s to start, and the record begins with the faults' clock, as it did on an idle machine.

**Cost.** The audit takes 20 s longer, and the checks need a C compiler, as the build does. A test that is run by hand, without the wrapper, can still meet a step.
