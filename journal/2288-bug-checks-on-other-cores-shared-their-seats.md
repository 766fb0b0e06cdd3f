# 2288. Bug: checks on different cores shared their seats

**Found by** a slow run of all the checks. Tests of ten seconds waited for up to eleven minutes with no process, and the runner ends one after sixteen.

**Cause.** A test of real processes locks one file for each member, up to the number of its cores. `system`, `ethereum` and the two checks of clients each have cores of their own, but used the same files. Three of them needed the first four, and a test that waits for seats holds up all others.

**Fix.** The files are named by the process's cores. No test's limit or load has changed.

**Test.** None of its own.

**Cost.** More committees now share the disk at once.
