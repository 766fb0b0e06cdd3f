# 1411. Bug: `check` called a stalled ledger a broken promise

**Found by** an independent tester. With a ledger that closed no round for 65 s, `check` exited with 6, and later with 0 for the same history.

**Cause.** Its minute of patience ran by the clock, and it then took "not settled yet" for "lost".

**Fix.** It gives up and judges only on seeing a new round, and does not count time in which none closed. If none closes for that minute, it exits with 1.

**Test.** `a_check_does_not_call_a_stalled_ledger_a_broken_promise`. The ledger of the two older tests now closes rounds, as theirs had been stalled all along.

**Cost.** A true verdict can come one round later.
