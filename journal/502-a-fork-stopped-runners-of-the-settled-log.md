# 502: A fork stopped runners of the settled log

**How it showed.** An independent tester of the clients followed the guide's remedy for a fork: `larkspur-payments run --settled-only` on empty storage. It exited at every start while the losing members were up.

**Cause.** The feed that only tracks the certified head ended the runner with its contradiction, whatever the runner's finality.

**Fix.** With `Finality::Settled` that contradiction is logged, the certified head is no longer tracked, and execution goes on.

**Test.** `a_runner_of_the_settled_log_goes_on_beside_members_that_have_lost`, which failed before. The tester's script now runs on in all four cases.

**Cost.** Such a runner's exit is no longer a sign of a fork. A watcher gives that.
