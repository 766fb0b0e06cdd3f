# 1883. Bug: a search of the log could fail until a restart, or never end

**Found by** an independent tester, by reading ([1798](1798-leads-left-by-the-later-testers.md)). Both were then shown in all three SDKs.

**A liar's height.** A search finds its beginning by headers that it does not verify, and goes on from its last batch after any refusal. So a server could lead it to a height that the true one has pruned, and every later call said `pruned`.
A search whose last batch is unproved now begins again after that refusal. The call that met it still fails.

**Eviction.** A new search evicted the oldest of 16. With 17 that each took several calls, in turn, each lost its progress before its next call: 34 calls began 34 searches, and now begin 18.
A search now takes only the place of one that is over, or has lain unused for an hour. Otherwise it lasts for its own call, so the first 16 end and make room.

**Tests.** `a_search_that_was_led_to_a_pruned_height_begins_again`, `searches_that_take_turns_do_not_evict_each_other_until_they_are_abandoned`, and their like in Python and TypeScript.

**Cost.** Sixteen abandoned searches keep any that needs several calls from ending, for an hour.
