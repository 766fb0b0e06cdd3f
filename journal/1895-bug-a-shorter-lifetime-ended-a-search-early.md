# 1895. Bug: a shorter lifetime ended a copy's search early

**Found by** an independent tester. Payments that lived for a minute were in flight during a stall. A copy that was opened with a lifetime of 5 s called them cancelled, and they were then sequenced, in 8 of 16 runs.

**Cause.** The search ended after the lifetime of the caller that began it, which says nothing about the lost attempts.

**Fix.** It ends after the network's greatest lifetime. We rejected a record of the longest lifetime used, as the copy may lack that too.

**Tests.** `an_old_copy_finds_in_the_log_what_it_lacks`, in all three SDKs. It had relied on the bug to be quick. It now checks the end that the wallet chose, and then moves it forward in the file.

**Cost.** A moved wallet waits for five minutes instead of one, by default, unless its owner vouches for it.
