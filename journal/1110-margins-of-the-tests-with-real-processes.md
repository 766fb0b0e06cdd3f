# Margins of the tests with real processes

## The problem

CI twice failed one test that had passed before. We wanted to find the next such test in the groups `system`, `byzantine` and `whole-machine`.

## What we tried

| method | result |
|---|---|
| Each group once, on 8 busy cores, without the test of 100 members | no failure |
| 383 single tests, while one of their processes at a time was paused for up to 0.6 or 2 s | no failure |
| Printing the margin of numeric limits, on quiet and on overloaded cores | two thin limits |
| Reading | one race, and one test that depended on the host's free space |

We expected the pauses to find most. They found nothing, as three members are still a quorum.

## An idle committee's messages

The limit is 8 for each peer and batch, or 264 in the test. Quiet runs sent 235 to 247. Two overloaded runs sent 296 and 316, and one of six with pauses of up to 0.3 s sent 266.

The simulator's trace shows 5.25 messages for each batch, and about 2.25 each second for the time and for reports. The rest are pings, which a peer gets if it is quiet for 50 ms while a block is due.
We infer that pings made the excess: the real members' messages were not counted by kind.

Pinging later would slow the detection of a frozen leader. So the test with real processes switches `silence_ms` off, as it did `timeout_ms`, and keeps its limit.
The simulator holds the default to the same limit, and gives 6.3 to 6.8 over a minute.

## Memory under a lane full of copies

The limit is 400 MiB. Without pauses, 22 runs on 8 cores took 258 to 296 MiB. With threads for 9 cores, pauses of up to 0.5 s and overloaded cores, nine took 280 to 300 and one took 383. That one is not explained.

## A plan that one member never sees

A test waited for member 0 to log a submitted plan. With that member paused for 8 s, the others closed the epoch, and in one run of two it never logged the plan. The test now reads every member's log.
