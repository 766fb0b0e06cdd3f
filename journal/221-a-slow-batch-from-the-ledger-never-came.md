# A batch that took over 3 s to come from the ledger never came

**How it showed.** The review of the known limits found it by reading ([180](180-read-the-log-over-several-connections.md) had noted the 3 s). We did not reproduce it with real processes.

**Cause.** A member gave a whole run of 16 batches 3 s. The replica asks for nine runs, and repeats each every second, so up to 16 reads shared the link. Where none finished its first batch in time, all were
thrown away, and a member whose peers had pruned never caught up.

**Fix.** Each batch has 30 s, and a request is dropped while a read that covers it is under way. A dead connection still fails within 10 s, by its keep-alive.

**Test.** `slow_batches_arrive_and_each_is_fetched_once`.

**Cost.** If the ledger answers pings and does not send a batch, that run is asked of it again after 30 s instead of 1 s. Peers are asked meanwhile, as before.

**What failed.** Dropping a request only if a read was waiting for that very height. A request that crossed with a delivery then trailed the first read, and fetched each batch again.
