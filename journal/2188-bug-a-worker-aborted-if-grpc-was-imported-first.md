# 2188. Bug: a forked worker aborted if `grpc` was imported first

**Found by** the author of [1887](1887-bug-a-forked-python-worker-aborted.md), in 2 of 4 runs. Import sorters give that order.

**Cause.** gRPC caches its environment when it is imported, so it missed the package's setting. It acts on that only at its first channel.

**Fix.** The package has gRPC read its environment again, by `cygrpc.reset_grpc_config_vars`.

**Test.** `test_a_pool_that_forks_can_sign_and_is_told_why_it_cannot_connect`, in both orders. The abort is a matter of chance, so the test counts the child's threads: it has one unless gRPC has restarted there.

**Cost.** That function is private. The package bounds gRPC's version, and the test fails if the function goes.

**Left.** A program that opens a channel of its own before it imports `larkspur` has already started gRPC with its handlers, and its forks are as unsafe as they are without this package.
