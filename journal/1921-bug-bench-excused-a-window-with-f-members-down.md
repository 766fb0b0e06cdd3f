# 1921. Bug: `bench` excused a window in which only f members were down

**Found by** a review. Ten of 31 members were killed 3 s after ten others had been restarted. p99 reached 2 s, and the report said "more than f were faulty".

**Cause.** A restarted member counted as faulty until it voted. So the slower members were to rejoin, the less was judged.

**Fix.** A member that was only killed stops counting as soon as it is started. One that was wiped, rolled back or cut off still counts until it is up. A time with more than f down still lasts until a quorum votes.

**Test.** `a_member_that_runs_again_on_its_own_disk_does_not_excuse_the_next_fault`.

**Cost.** A schedule that kills members in the very moment when it restarts others is now judged too.
