# 1340. Bug: a settled-only application served unsettled money

**Seen.** An independent tester restarted the payments application with `--settled-only`, on a directory that had run without it, while the ledger was down. It showed a deposit that was never posted.

**Cause.** The runner published the saved cursor whatever its finality, and the application answered from its database at once.

**Fix.** A settled runner publishes a saved cursor only once a round, or a later settled batch, covers it. Until then the application answers `catching_up`.

Refusing a cursor that is beyond its settled head would not do: a settled runner also commits batches before the round that follows them.

**Cost.** A settled-only copy that was killed between a batch and its round answers nothing until it has read that round again.

**Test.** `a_settled_runner_shows_no_head_until_the_state_that_it_resumes_has_settled`, which fails without the fix, and `a_settled_only_copy_answers_nothing_from_a_state_that_may_be_unsettled`.
