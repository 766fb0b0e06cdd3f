# 442: A crash lost the ancestors of an early certificate

**How it showed.** It was a known issue, left by [journal 400](400-an-ancestor-shows-a-distant-fork.md). Two early certificates at distant heights showed no fork if each honest signer of the higher one had crashed at the wrong moment.

**Cause.** The safety state can reach the disk before the log does. It had the digests of the tip and the tentative headers, and so nothing had those between the log's end and the tip.
Journal 400 thought that early shares would have to wait for the log.

**Fix.** The safety state also has the digests from the end of the log on disk up to the tip. They are written with the tip, so no crash can part them, and nothing waits for another sync.
When a write of batches begins, the one before has finished, and the digests below its last batch are dropped. So there are usually one or two, and at most 128 (R4). No rule for signing reads them.
The code that read the digests at a start also gave up on a safety state with the time of R4, and no longer does.

**Not chosen.** Saving every header in `openings` adds a sync to every block. Saving only those that the log lacks does too, as a write of the log can be torn beside its own safety state.

**Tests.** The simulator now checks, at every write of every run, that the new safety state reaches back to the log as it was before that write. That failed at height 1 without the fix.
`a_crash_loses_no_ancestor_of_an_early_certificate` was the known issue. It makes its member's disk by hand, and now puts those digests in the safety state, as a member does. It also checks who is named.

**Cost.** 32 bytes of safety state for each such header. With over about 50 of them and 31 members, a write of it covers more than 4 KiB. Earlier safety states are still read, but earlier builds call a new one unreadable.
