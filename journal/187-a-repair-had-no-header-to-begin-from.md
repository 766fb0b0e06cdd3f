# 187. A running member's repair had no header to begin from

**How it showed.** The log files of a running member were deleted. It repaired nothing and added no batch until it was restarted.

**Cause.** A copy of a batch is taken only if the log names it, by its own header or the next one's parent (W11). With the newest header lost too,
nothing named any batch. And while its ids are unknown, a member adds no batch that could name one (R9).

**Fix.** The catalogue keeps the digest of the newest certified header in memory, and repairs go down from there.

**Test.** `a_running_store_whose_log_files_are_all_lost_can_be_repaired`. With real processes, the first case now repairs itself within 5 s.

**Cost.** One hash for each write that has a certificate.
