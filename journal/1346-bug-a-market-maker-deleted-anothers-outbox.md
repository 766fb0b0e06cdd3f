# 1346. Bug: a market maker deleted another's outbox

**Seen.** An independent tester started two market makers in one directory. The log had 170 quotes of the first, and its outbox 43.

**Cause.** Nothing locked the outbox, so the second took it for an interrupted run's, and cleared it.

**Fix.** An outbox is locked while its process lives, and a second market maker exits with a message.

**Cost.** An empty `.lock` file stays beside the outbox. The example now needs `flock`, which Windows lacks.

**Test.** `test_an_outbox_in_use_is_left_alone`.
