# 1300. Bug: idle connections at two ports stopped a follower

**Seen.** An independent tester gave a follower with `--ledger-listen` as many file descriptors as the manual asks for, and opened idle connections to both public ports from one address. It exited within a second, with "Too many open files".

**Cause.** Each port had a server of its own, with a copy of the limits. Descriptors were reserved for one.

**Fix.** Both ports are served by one `Server`, so its limits hold for the process. Members and the ledger have one such port each.

Reserving twice as many descriptors would also have worked. But a follower that was set up by the manual would then have refused to start after an upgrade.

**Cost.** The two ports now share `--max-connections` and the memory for clients, where each had its own.

**Test.** `idle_connections_at_both_ports_leave_a_follower_the_descriptors_for_its_disk`. Without the fix, the follower exits.
