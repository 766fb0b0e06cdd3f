# 3140. Release 0.3.0 on 31 machines

## The questions for separate machines

One machine cannot carry these rates, and it has neither the links nor the disks of 31.

1. Which rate keeps the promise through a dead leader and a dead region on the final code, with 12 copies and by default? Which does `4e01fe61` hold on the same machines?
2. Do stockpiles still depose honest leaders on fast links? The simulator did not show what [the last runs](2962-fewer-copies-on-31-machines.md) did.
3. What do the other rows of the page of results come to, on one commit: failures at 40,000 a second, attacks, a burst, packet loss, and a follower at the peak?
4. Do the promises hold through a power cut of all machines, a leader that dies with 300,000 in flight, and 29 million unsettled?
