# 1525. Bug: a truncated search kept a round from being read

**Found by** an independent tester, by reading.

**Seen.** In a test, a provider gave only the first two events of each search, with no error. A round that had forced three could not be read.

**Cause.** After missing events, a search went back to the start of the last page that had one, and got the same answer again.

**Fix.** It goes back only to the block of the last event, so each attempt gets further. A provider must still give one block's events whole, as no search is narrower.

**Test.** `a_round_is_read_from_a_node_that_silently_cuts_searches_short`.

**Cost.** Nothing. Each truncated answer still fails one attempt.
