# 489: Connections changed places at a start

**How it showed.** `a_connection_beyond_the_limit_is_told_so_and_disturbs_no_other` failed once while we tested another fix, and then 3 times in 400 on busy cores. The third of three connections was admitted.

**Cause.** [The second listener](454-a-second-queue-for-addresses-that-connect-fast.md) was set up on the listener's own thread, while the test was already connecting. Between its `listen` and the program that steers, the kernel spreads
connections over both queues, so they were accepted out of order.

**Fix.** Both are set up before `Listening::start` returns. The test is unchanged.

**Cost.** None. A connection from another process can still fall into that moment, and is then only served out of turn.
