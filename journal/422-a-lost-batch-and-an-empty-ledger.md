# 422. Members waited for a lost batch if nothing had been posted

**How it showed.** It was what [322](322-a-lost-certificate-held-up-recovery.md) left, of an independent tester's finding. Members with empty logs were shown a certificate whose batch was then lost, and waited until all were restarted at once.

**Cause.** Such a member goes by the ledger's certificate instead (R17), and there was none. The ledger's answer that it has no batch was dropped before it reached the protocol, so it looked like a ledger that is down.

**Fix.** The answer is passed on. Under R17 the member then starts at height 1, with no floor. That start lacks no id, so it is safe even if the answer is false or old.

That alone failed the test: a member whose catching up was slow asks a quorum again, and then searched from the lost certificate anew. It now searches from the height that it still waits for.

**What we rejected.** To start at height 1 without that answer. While the committee and the ledger were both down, a wiped member would commit itself to fetching the whole history.

**Test.** `members_do_not_wait_for_a_lost_batch_if_nothing_was_ever_posted` was the known issue's test, and now also checks that all that was confirmed settles. Recovery takes 5 s or more, as always under R17.
