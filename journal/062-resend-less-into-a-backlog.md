# 062: Be slower to leave a member while the whole committee has a backlog

## The problem

Under a burst of 400,000, members sent each other 1.8 times the transactions' bytes. On a starved
machine, honest members are hundreds of milliseconds apart. The SDK's watchdog (journal 020) convicted
them, and sent their backlog to others, until its budget was spent.

## The choice

The watchdog keeps the mean wait of its confirmations. A trial lasts longer by as much as that exceeds
`hedge_after`. A member on trial is still given no new work.

`--rate 5000 --seconds 4 --burst 400000@2000`, with the leader killed at 2,300 ms and 401,000 in
flight, on the machine of journal 060:

| | refused | p99, s | MB to peers, each member | failed views |
|---|---|---|---|---|
| before | 111,788; 0; 0 | infinite, 9.2, 8.8 | 236, 264, 293 | 9, 9, 8 |
| first version | 0; 0; 0 | 7.4, 6.6, 6.9 | 167, 163, 163 | 4, 2, 4 |
| as kept, run later | 74,136; 0; 0 | infinite, 6.9, 7.1 | 141, 163, 170 | 5, 4, 6 |

Both runs with refusals were the first on a newly started machine, and the second had only 294,000 in
flight at the kill. Most refusals were `stalled`. Journal 071 found their cause.

## What failed

The first version failed the router's test of ten members that freeze under a burst. We guessed that
it had lost budget by convicting late, and let it save up more. The longest wait was still 27 s: once
the others had finished, nothing lowered the mean. It now fades with time too, and that wait is 7.5 s.
