# A small round behind a large one deposed honest leaders

**How it showed.** An independent tester found it in the fix of [263](263-leaders-wait-for-large-rounds.md). One of four honest members read the ledger slowly, and a stranger filled an inbox just before each
scheduled close. Six views failed in six rounds.

**Cause.** Only a large round had 30 s before it was due. The small round behind it counted as due from its arrival, though no leader could absorb it. So it was overdue the moment that the large one committed.

**Fix.** L9, T4. A round is due no sooner than any large round that the member has held before it. A run with no large round is unchanged.

**Not chosen.** Making every round due only from the commit of the one before it would change the timing of runs that have no large round.

**Cost.** A Byzantine leader can put off such a small round until the large one would have been due, as it already could by ignoring the large one.

**What is left.** The tester found two more faults, which are known issues. We did not try a fix for either.

- 263 said that a round is put off by 15 s, and L9 that 32 rounds a minute are absorbed. Leaders that lack or ignore a large round make that 30 s and 16. The documents now say so.
- If the ledger dies during a burst, the waits for several rounds end together, and the stall of 263 returns for up to 35 s. Waiting anew after each such round is not enough, as the later rounds
  would then be overdue. Members should fetch them from peers in the background.

**Test.** `a_small_round_that_waited_behind_a_large_one_is_due_no_earlier_than_that`.
