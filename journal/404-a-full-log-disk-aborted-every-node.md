# 404: A full disk for logs aborted every node

**How it showed.** An independent tester sent stderr to a volume that then filled, and to a pipe whose reader then died. The ledger aborted at its next round. Members ran on, as they
are nearly silent, until one was restarted: the others all logged that, and aborted together. The watcher did too.

**Cause.** The logging library reports a failed write with `eprintln!`, which panics if stderr fails, and we abort on a panic.

**Fix.** `larkspur` and payments turn that report off.

**Test.** `nodes_go_on_though_their_logs_cannot_be_written`. The tester's script passes with both triggers.

**Cost.** Such lines are lost, and nothing counts them. A reader that stays open and stops reading still blocks the thread that logs, once the pipe is full.
