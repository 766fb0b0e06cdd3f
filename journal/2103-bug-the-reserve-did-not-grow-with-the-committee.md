# 2103. Bug: the members' reserve did not grow with the committee

**Found by** a review.

**How it showed.** After a change from four members to seven, the ledger still reserved connections, memory and threads for four.

**Cause.** The limits were computed once, at the start.

**Fix.** They are a function of the committee. The server raises its pools to the newest one's whenever a member calls, and its bound on sessions with them. They never shrink, as that would end calls in progress.

Reserving for 100 members from the start was rejected: one Byzantine member of four could then hold 3.2 GiB.

**Tests.** `the_reserve_of_a_running_server_grows_with_the_committee` and `reserved_capacity_grows_with_the_committee`.

**Cost.** Two more locks in each member's call. The limit on open files is still checked only at a start, for the committee of that time.
