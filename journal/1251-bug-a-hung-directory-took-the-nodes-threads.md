# 1251. A directory that hung took the node's threads

**Found by** an independent tester. With one of two directory archives hung, as on a dead NFS mount, members stopped posting and could not catch up. Look-ups in it stopped the ledger and a follower too.

**Cause.** The library reads files on the runtime's blocking threads, and a timeout frees no thread. A member has two for all its background work.

**Fix.** Each directory has up to 16 threads of its own, and a thread counts until it returns. Reads time out as on S3, so a node that waits says so.

**Test.** `a_directory_that_hangs_takes_none_of_the_nodes_blocking_threads`.

**Cost.** A thread is started for each request. A process still resolves the directory's path as it starts, which a dead mount can block.
