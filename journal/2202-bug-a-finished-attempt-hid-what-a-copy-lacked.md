# 2202. Bug: an attempt that a copy finished hid what it lacked

**Found by** an independent tester, in all three SDKs. A backup held an unfinished attempt that a fast clock had dated. The restored wallet finished that first, as programs do, and then paid again what had been paid before that date.

**Cause.** The search began from the newest attempt with a proof, because a proof shows that the attempt's time had come when the backup was made. A proof that the copy itself saved shows no such thing.

**Fix.** Before a copy that is not whole asks for a proof, it writes `KEY.N.late`, and that attempt never counts. To fix the search's start at the first call of any kind would do too, but not for a copy of that copy.

**Test.** `an_attempt_that_a_copy_has_finished_does_not_shorten_its_search`, in all three SDKs.

**Cost.** One empty file for each such attempt. `cancel` now reads `identity` too before it asks for a fate.
