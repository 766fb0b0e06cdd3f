# `setup join` made a second founding disk while the members were down

**How it showed.** An independent tester suspected it. With a permit that had come back with a backup, and all members stopped, `join` made a founding disk although the ledger had settled three batches.

**Cause.** It asked only the members whether the network had begun.

**Fix.** It asks the ledger too, and refuses if that has taken a batch. The height is unsigned, but a false one can only delay a founding, and costs no permit.

**Test.** `a_restored_permit_does_not_found_if_only_the_ledger_shows_that_the_network_has_begun`. Before the fix, `join` succeeded in it.

**Cost.** `join` waits for up to 30 s for a ledger whose address drops packets.

**What no design can know.** If nobody answers, a restored permit looks just like a first set-up, in which nothing runs yet. The guide says never to back it up.

An independent tester then found that it still founded while the ledger was catching up, and so refused to give its status. That refusal now counts as a sign that the network has begun
(`nor_does_it_found_while_the_ledger_is_catching_up`). A ledger that gives no answer within 30 s still counts as absent.

Another tester showed that in the first 10 s of a catch-up that refusal came too late, as a call could wait for 20 s twice. Both waits now share one limit, and the test has rounds of 60 s.
