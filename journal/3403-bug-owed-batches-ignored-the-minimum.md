# Owed batches ignored the minimum of free disk

**Who found it.** A review.

**How it showed.** By reading. A member that restarted on a nearly full disk while nothing settled would store the payloads that it owed until a write failed. That failure would end its log's writer.

**The cause.** Only the gateway looked at the minimum.

**The fix.** The store refuses such a write below the minimum, before it has changed anything (W32). The member fetches none meanwhile.

**What it cost.** A member that is short of disk owes those batches until it has room, or they are kept elsewhere. It is not ready in either case.

**The tests.** `an_owed_batch_is_not_stored_below_the_minimum_and_the_log_goes_on`.
