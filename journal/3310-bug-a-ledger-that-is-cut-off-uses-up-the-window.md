# 3310. Bug: a ledger that is cut off uses up a restart's window

**Found by** an independent tester.

**Seen.** The ledger's network failed just after the notice, while its process closed empty rounds on schedule. Once it was back, `restart present` refused, a running `settle --wait` presented nothing, and `sign` dropped those pre-confirmations without a word.

**Cause.** The window counts every round, and nothing in a round shows that anyone could reach the ledger.

**Fixed in part.** Waits and `restart present` now present after the window too, and `sign` then refuses and advises a new plan ([3300](3300-bug-a-restart-dropped-what-was-confirmed-after-its-window.md)). So a holder that waits is dropped only if operators sign before the round with its presentation has closed, or pass `--drop-confirmations`. The manual tells them to make a new plan after such an outage.

**Not built.** The window itself is still used up. It could count only rounds with a forced heartbeat, but then some process must run throughout, and its failure would hold the restart up. Or it could end some rounds after a second notice, which is forced once its time is over. Either changes the closing header, and so needs a new version of the terms for plans that 0.3.0 has announced, in three SDKs.

**Tests.** `a_late_holder_gets_a_second_window_and_cannot_block_the_restart` for the refusal, and `known_issue_a_ledger_that_is_cut_off_uses_up_a_restarts_window` for the rest.
