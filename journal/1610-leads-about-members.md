# 1610. Leads about members

These are from [1398](1398-leads-left-by-the-testers-of-the-fixes.md). The one about `Feeds::is_recent` is in [1601](1601-bug-a-slow-clock-made-old-blocks-look-new.md).

| lead | verdict |
|---|---|
| `epoch new-keys` uses a `member.key.next` that came back with a backup. | True. It now refuses keys that have had a seat in any epoch (`keys_that_have_had_a_seat_are_not_offered_as_new`). |
| `Pruner::confirm` reads the oldest height once an epoch. | True by reading: it waited for ever for a header that the store had just deleted. It now begins again from the oldest height. No test shows it. |
| `setup join --empty-disk` does not check that `data` is empty. | True, and harmless. That flag writes no safety state, and a member treats any directory that it finds as one that may be old (R12). The command may be run again on purpose. |
| Followers may ignore a posted header of a later epoch. | They do not read it. A follower joins no quorum and signs nothing, and compares its log with each round. Not run. |
| The simulator never sends `Shown` or `Kept::UpTo`. | Still true. |
