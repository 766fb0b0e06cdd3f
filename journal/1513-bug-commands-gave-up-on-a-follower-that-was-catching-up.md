# 1513. Bug: commands gave up on a follower that was catching up

**Found by** a test that failed once ([1100](1100-races-in-the-tests-on-ethereum.md)), and was then taught to run each command again.

**Seen.** A follower that is 2.5 s behind denies nothing, and says `catching_up`. Commands without `--wait` exited with 4.

**Fix.** `status`, `fate`, `settle` and `receipt` ask again for 15 s, on either ledger. The test of commands runs each of them once again, `status` included.

**Test.** `a_command_asks_a_follower_that_is_catching_up_again`.

**Cost.** A server that stays behind is reported 15 s later.
