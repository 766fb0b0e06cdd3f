# 060: Check no more signatures when CPU is short

Entries 060 to 064 were measured on one quiet machine: 32 virtual cores of an AMD EPYC without
AVX-512 IFMA. All 31 members, the ledger and the load share it. Versions were run alternately, with
`larkspur bench --round-seconds 2` and the flags given.

## The problem

The baseline collapsed there at 40,000 a second (journal 009). A member should check 39% of the
signatures. It checked 1.4 to 1.7 for each confirmed transaction.

K3 had a member check for itself whatever a block lacked after 25 ms. When CPU is short, checks are
late. So everyone checked everything, and CPU was shorter. Late peers then looked silent, lanes
looked censored, and 50 views failed in a run.

## What changed

- A member steps in only when it has no check running, and waits twice as long as its own checks take.
- Members step in by thirds, nearest to the lane first.
- Four checks run at a time, not 32. One that has waited skips the lanes that are decided by then.
- A lane that waits behind blocks that are at least half full is no reason to give up on the leader.
  A leader that fills blocks to censor a lane still has only its term.
- Unanswered pings mean `stalled` only if no certificate has come for `timeout_ms`.

These were timed together, with the stretching of journal 061 switched off (`--rate 40000 --seconds 8`):

| | p50, ms | CPU a transaction, µs | failed views | refused |
|---|---|---|---|---|
| before, with the faster library of journal 063 | 6,431; 3,576; 2,923 | 56, 54, 47 | 15, 20, 13 | 45,497; 0; 0 |
| after | 930; 175; 146 | 26, 20, 20 | 1, 0, 0 | 0 |

## What lost

We guessed that the collapse came from the slow library. Changing that alone did not end it.

We then guessed that members at the head of a long queue still stepped in for those at its tail, and
restarted the wait whenever a block was sequenced unaided ("Leave the others' checks to them for as
long as their queue moves"). Under a burst of 400,000, checks for each kilobyte sent to peers were
1.13, 1.30 and 0.93 without it, and 1.12, 1.13 and 1.14 with it. At 60,000 a second p50 was 4,358,
192 and 200 ms without it, and 293, 294 and 215 ms with it. We removed it. The extra checks were of
transactions that had been sent twice (journal 062).
