# 504: Checks with real processes run alone

**How it showed.** CI failed several times on checks that hold real processes to a deadline, and each time on another. Each ran beside two builds, the simulator's campaigns and other such checks, at a load of 60 to 150 on 32 cores.
Journals 500, 510 and 520 to 522 have the causes that we found, and their fixes.

**Change.** `test.sh` first runs all that only computes, side by side, and then the checks with real processes one by one, as it always did on fewer than 16 cores. No test's limits, timing, load or seed changed.
`just rust` is now `logic` and `servers`. The planted bugs mostly use one core, so they now run beside the campaigns and not after them.

**Cost.** CI takes longer. An independent reviewer accepted the change, and noted that the crowding was also a stress that had exposed real races. So run `./test.sh servers` beside `./test.sh simulate` before a release.

**Still seen on a starved machine.** At a load of over 300, `a_hundred_members_confirm` failed three times, as its members stayed `stalled`. `a_backlog_is_cleared_by_one_member_while_all_see_it` failed once, when its
posters did not read on within 45 s. That fits their pause of up to 62 s after a slow spell, which is a known issue, but we did not prove it.
