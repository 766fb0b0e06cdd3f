# One address that connects fast: two designs, and neither is adopted

**How it showed.** The review of known limits counted it as a bug. The kernel has one queue of new connections for a port, and drops everyone's attempts while one address keeps that full.

**A filter on the listener** could drop the attempts of an address that takes most of the queue. But Linux refused `SO_ATTACH_FILTER` on a TCP socket to an unprivileged process, which is how our servers run.

**A queue for each hash of the address** needs no privilege: 32 listeners share the port, and a program of eight instructions chooses among them (`SO_ATTACH_REUSEPORT_CBPF`). In a prototype in Python, one address filled its queue, and nothing was accepted.

| queues | other addresses that could connect |
|---|---|
| 1 | 0 of 64 |
| 32 | 62 of 64 |

So it would narrow the bug, and not close it: one address in 32 shares the flooder's queue until the key of the hash is drawn anew. It costs 31 more descriptors for each port, and lets many addresses keep 32 times as many
connections waiting in the kernel, uncharged. Without `unsafe` it also needs a new dependency. We did not build it into the server, and the known issue stays.

[454](454-a-second-queue-for-addresses-that-connect-fast.md) has since built a third design.
