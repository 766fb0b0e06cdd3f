# 1608. Bug: a key command that hung froze a member

**Found by** an independent tester.

**Seen.** A member that had lost its seat ran its `key_command`, in case it had new keys. While that hung, it answered no submission and ignored SIGTERM.

**Cause.** The command had no time limit, and ran on the thread that goes from one epoch to the next, under the lock of the keys.

**Fix.** A running member kills such a command after 10 s, and so it does `next_binary`. Between epochs it waits only half a second, and then stands by. If keys with a seat come later, it takes the seat.
At a start the command has no limit, as it may wait for a person, but SIGTERM ends it.

**Tests.** `a_key_command_that_hangs_is_given_up` was the known issue. `a_member_with_no_seat_stands_by_and_stops_while_its_key_command_hangs`.

**Cost.** If a `next_key_command` takes over 10 s, its member must be restarted to read the new keys.
