# 3305. Bug: a restart kept an ordered transaction without its predecessor

**Found by** an independent tester.

**Seen.** A client sent "cancel" and "place" through a stream, and waited only for the second to settle. That wait presented it alone. The restart gave the first one's slot to a filler, and `sign` listed nothing.

**Cause.** Nothing held the earlier pre-confirmation, and the bridge does not look at predecessors.

**Fix.** Each SDK keeps the newest 64 MiB of what its streams have had confirmed, and a wait presents those after its own. The oldest go first, as they are the likeliest to have been posted. We did not follow the `after` links, because a stream's transaction names no predecessor if that would cost it too much of its lifetime. The commands do follow them, through the files in the same directory.

**Not fixed.** If a predecessor's bytes are nowhere, the position and the order cannot both be kept. Dropping the successor would contradict a confirmation that was presented in time, so the position wins, and `sign` lists each case.

**Cost.** A client that uses streams holds about 64 MiB more once it has sent some 50,000 transactions, except on Ethereum.

**Tests.** `a_wait_for_the_last_of_a_stream_presents_its_predecessors`, `test_waits_present_what_they_hold_and_end_at_the_same_position` in Python, and "a wait presents what a stream has had confirmed, and only once" in TypeScript. `known_issue_a_restart_keeps_a_transaction_whose_predecessor_is_nowhere` shows the rest.
