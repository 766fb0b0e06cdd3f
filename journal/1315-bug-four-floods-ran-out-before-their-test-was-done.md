# 1315. Bug: four floods ran out before their test was done

**Seen.** In one run of all checks, `far_beyond_its_capacity_a_committee_goes_on_confirming_and_refuses_the_rest` gave up waiting. The light client was being served to the end, and nothing else was being confirmed.

**Cause.** That of [312](312-a-flood-ran-out-before-its-test-was-done.md), whose fix left this test out because all its members are flooded. The failed run kept no tallies. But with the test's own threads at `nice` 9 on a shared core,
all four pools were confirmed after 1.4 to 2.2 million answers each, where the test needs 3 million. Its condition can then never hold.

**Fix.** While a flood is short, two of the three other members are paused at a time, in turn. Nothing is confirmed meanwhile, and the rest go on refusing. The pool, the condition, the deadline and every assertion are the same.

A second reader found it as strict as before.

**That widens the margin, and does not remove the race.** Ten plain runs passed. In the slowed setting one run of three passed, one gave no result in 90 s, and one ran out after 2.7 to 3.0 million answers.
Pausing from the start, or a pool that is refilled, is left to try.

## Later: a pause that waits for the floods

A pause now lasts until the floods at the running members have caught up, for up to 1.5 s more. Ten runs of ten passed on three busy cores, five of them with the client at `nice` 4 on one shared core.

Pauses without that limit failed two of five such slowed runs: one gave no result in 170 s, and in one a flood's connection broke. At `nice` 9 they did reach ten times, but that client could overload no member, which the test rightly refuses.
