# 1510. Bug: `force --wait` closed its round too late

**Found by** an independent tester, by reading.

**Seen.** With no watcher, it closed the round a quarter of a round late, which makes 34 minutes where 31 are promised. It was worse than reported: it began only once the slot was final, so it waited for finality twice, up to 38 minutes.

**Fix.** It closes the round while it waits for the slot, as soon as a watcher's longest delay has passed.

**Test.** `with_no_watcher_force_closes_its_round_without_waiting_for_finality`.

**Cost.** A user pays for a close whenever the watcher's post is a block late.
