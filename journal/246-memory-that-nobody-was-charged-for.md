# Look-ups and unread sockets held memory that nobody was charged for

**How it showed.** Four addresses without a token took a member past 6 GiB with look-ups. And each connection that was not read held 3.8 MiB in the kernel, which the links between members share.

**Causes.** A look-up's transaction was a slice of its batch, and so kept all of that alive until the client's turn came, which the client can put off. The kernel grows a socket's buffer to megabytes, whether or not the peer reads.

**Fix.** The answer holds a copy. Every client's socket has `TCP_NOTSENT_LOWAT` at 32 KiB, so output waits in the server, where it is charged.

**Tests.** `an_answer_does_not_keep_its_batch_alive` and `the_kernel_holds_little_for_a_client_that_does_not_read`.

**Cost.** A copy of one transaction for each look-up, and more writes for a large response. A fixed `SO_SNDBUF` would also have bounded what is in flight, and so the speed of a distant reader.
