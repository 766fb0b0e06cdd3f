# 3301. Bug: what was presented in a second window was dropped

**Found by** an independent tester.

**Seen.** Operators announced a second plan for a late holder, who presented in its window. `sign` refused that plan and advised the first, which dropped those pre-confirmations without a word.

**Cause.** `sign` looked only at earlier notices, to keep signers from splitting between two plans. Holders present in any open window.

**Fix.** `sign` refuses a plan once a later one is announced ([3300](3300-bug-a-restart-dropped-what-was-confirmed-after-its-window.md)). The later plan still takes `--skip-earlier-plan`, since someone may have signed the first, and the advice now says how to choose. Three more changes keep two plans from being fatal:

- A member whose seal can still settle does not approve. So no window opens unless a quorum is free to honour it.
- A declaration of loss counts for any closing header. Otherwise two members that lost their disks and signed different plans left neither plan with f+1. The argument for Z5 needs only that the member stays sealed, and the model never told closing headers apart. That went too far: see [3320](3320-bug-a-declaration-of-loss-counted-for-any-restart.md).
- A plan may hold rival batches, and `gather` saves what the ledger refuses as a fork. Both used to fail, and `approve` would then have demanded a file that no plan could take.

**Left.** Operators who approve a second plan, sign the first before it is announced, and hide that, can still split the committee so that neither has a quorum.

**Cost.** None.

**Test.** `a_late_holder_gets_a_second_window_and_cannot_block_the_restart`.
