# 328. A ledger that had been paused gave receipts that no member held

**How it showed.** The check of promises paused the ledger for 3 s, copied both directories meanwhile, and forced a transaction. The receipt left at once, and the copy then gave its slot again, though all members were up. A stalled disk did the same.

**Cause.** A member counted as absent if it had not called for 2 s. It cannot call while the ledger holds its last call. Entry 298 had excused only the wait after a start.

**Fix.** Silence alone no longer counts. A member is absent only once a receipt has waited for it in vain (G22b). That replaces the special case for a start. The wait is taken in eight steps, so a pause in its midst does not end it.

**Cost.** After the committee has gone silent, the next receipt waits 500 ms, however much later it comes.

**Test.** `a_receipt_waits_for_a_member_that_has_not_called_for_seconds_and_has_missed_none`.
