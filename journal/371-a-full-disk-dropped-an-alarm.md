# 371. A watcher with a full disk dropped an alarm

**How it showed.** An independent tester filled a watcher's disk, and handed in a false pre-confirmation. It answered `internal`, and went on as ready, with no alarm.

**Cause.** An alarm was raised only after its files had been written.

**Fix.** It is raised in any case. Files that cannot be written are served from memory, logged in base64, and tried again at every poll. No held claim is released until they are on disk.

**Test.** `an_alarm_that_cannot_be_written_is_raised_and_is_written_once_it_can_be`.

**Cost.** None. If the watcher stops before there is room, the proof is only in its log, and with whoever handed it in.

**What the fix broke.** Another tester found that a batch with a duplicate was now stored although its alarm was not, so after a restart one transaction was served at two positions.
The chain now waits until all alarms are on disk (`a_duplicate_is_not_stored_before_its_alarm_is`).
