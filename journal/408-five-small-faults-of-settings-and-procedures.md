# 408: Five small faults of settings and procedures

The check of the promises found the first, and an independent tester the rest.

| how it showed | cause and fix | test | cost |
|---|---|---|---|
| With `idle_timeout_seconds` under 10, an HTTP submission that was taken got no answer (D25). | Nothing moves while a client waits. Under 30 is refused. | `times_that_would_break_a_promise_or_overflow_are_refused` | Such a file no longer loads. |
| A `tuning` time of 2^63 - 1 aborted its member. | It overflowed. Over a year is refused. | the same | none |
| A member whose mirror filled exited without ever saying `disk_full`, and no alert could fire. | Only the disk of `data` was watched. It now goes by the fuller. | `the_room_that_is_left_is_that_of_the_fuller_disk` | The mirror's disk needs `min_free_disk_mib` to spare too. |
| `setup join --mirror` exited with 0, and there was no mirror. | The flags were ignored if `member.toml` existed. One that differs is now refused. | `joining_again_does_not_ignore_another_directory` | none |
| One bad sector during a restore of the ledger made half of the settled transactions unreadable. | Our page said to move that `batches/` away, though it was the only full copy. It now says to copy what can be read. | None: the fault was in the page. The tester's run with that remedy lost one batch. | none |
