# 1887. Bug: a forked Python worker aborted

**Found by** an independent tester ([642](642-reloading-and-a-key-that-runs-twice.md)), after which only the guide changed. A program that signed in a default `ProcessPoolExecutor`, beside an open client, still failed in 8 of 10 runs.

**Cause.** gRPC's handlers for a fork restart its poller in the child, where it fails an assertion.

**Fix.** The package turns those handlers off, unless the environment has chosen, and none of 10 runs failed. A child that made a `Client` after its parent had, hung or failed in 8 of 8 runs with either setting. That is now an error which says to use `spawn`.

**Test.** `test_a_pool_that_forks_can_sign_and_is_told_why_it_cannot_connect`.

**Cost.** A program that needs those handlers for other uses of gRPC must set `GRPC_ENABLE_FORK_SUPPORT=1`.

**Left.** gRPC reads the setting when it is imported. A program that imports it first still failed in 2 of 4 runs.

The test that [1741](1741-five-groups-of-eased-tests.md) left to write is `test_a_submission_outlasts_the_loss_of_all_connections`. It passed at once.
