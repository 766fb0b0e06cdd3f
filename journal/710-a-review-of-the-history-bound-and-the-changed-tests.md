# 710. A review of the history bound, and of the tests that changed with it

A reviewer who had written none of it tried to break the history bound ([620](620-one-bound-for-the-history-that-a-member-needs.md)) and the new statuses ([622](622-a-status-says-only-what-its-evidence-shows.md)),
and compared the checks with those of `df182bc1`. The bound held. Three things were being tested less, and one wrong answer was not on the list.

## What had become easier

| what | how we knew | now |
|---|---|---|
| Runs with real processes no longer pruned, nor started midway. They set a retention of a second or two, but members now keep the greatest lifetime too, which was left at 5 minutes. No test had changed, so no diff showed it. | By searching for every short retention. | The audit's network allows 6 s, and the `dense` runs of the fault player 8 s. Their loads are unchanged. With that, the audit counted 4 `positions_denied_once_forgotten`. Without, it had counted none. |
| The audit took any `clock_ahead` for true once some clock had been wrong. It used to fail a ledger that refused a live transaction after its clock was put right, which is what the guard against jumps (G25) prevents. | From the diff. | `clock_ahead` must meet the conditions for `expired` as well. |
| The test of a long outage of the ledger had moved to simulated time, and lost its real posters. | Its author said so. | The old test is back, unchanged but for its name. It sleeps for most of its 72 s. |

A short greatest lifetime also shortens that of `larkspur load`. So the long mixed runs, whose overloads use it, keep the default, and their members prune only after 5 minutes.

The simulator's first 300 seeds start midway 14 times, where they did 28 times, and fetch half as many pruned batches. The 500 new seeds with a moving bound add more midway starts than that.
Every check, campaign and planted bug of the old `justfile` is in `checks.toml`, and a check that fails or cannot start fails the run.

## Attacks on the bound, which all held

| attack | why it fails | how |
|---|---|---|
| An id in the second of the close | The bound and a damaged batch's last expiry are both rounded outwards to a second. | Argument, and the existing table of cases |
| A forced duplicate of an id below a joiner's start | That id expired before a close that the joiner's own log has absorbed. The ledger forces nothing so old, and members halt if it does. | Argument; 400 fresh seeds from 62,000,100,000 |
| A predecessor just below a joiner's start | S6 looks only for ids whose whole second is at or after log time, which is past the bound. | Argument |
| Damaged runs, damaged batches and deleted files, with pruning and restarts | The index fails, and never denies. | A new test. 60 seeds passed, and it keeps 20. Four missed a planted error of 2 s, which seed 15 finds. |
| A lost tail, once the member has stopped lacking ids | The floor stays at the batch that ended the lack, and the safety state is never older than the log (W1). | Argument |
| A ledger that goes back | Members prune by a close that a settled batch of their own log has absorbed, and no later round can be absorbed with an earlier close (B3). | Argument |
| A store that `df182bc1` pruned | What it lacks expired before such a close too. A joiner then needs the ledger, as the changelog says. | Argument |
| Halting members by a forced transaction that lives too long, through a wrong or stepped clock | One function makes every round, and raises its close to the latest expiry less the lifetime. Log time is at least that close (B3). `df182bc1` has the same lines, and no epoch may shorten the lifetime. | Argument, and the existing test of a clock that steps back |
| An expired id that a damaged batch may hold, sent among live ones | A failed look-up refuses its whole group as `internal`. But expired transactions are a group of their own, for each connection. | Argument |

We guessed that the last one would let a stranger get others refused, now that such a member serves. It does not.

## Health

No unit in `deploy` waits for `/readyz`, and peers never ask for it. Four idle members on two cores became ready after these times:

| | seconds |
|---|---|
| First start, with no ledger | 2.7 |
| Each step of a rolling restart, and a wipe | 7.8 to 10.0 |
| All at once, or one of the three that are left | 0.7 to 0.9 |

Health did not flap at handovers: all of 6,360 samples in 22 s were `ok`. We found no false `expired`, `pruned` or `clock_ahead` by reading.

## A member that started midway can still be named

A Byzantine quorum gives a transaction two positions. A wiped member starts above both, recovers, and signs one valid header. That header then vouches for both positions, and the evidence names the member.
A real replica does this in the new test.

| fix | why not |
|---|---|
| Name nobody for a claim that has a voucher | Byzantine members could then give out only such proofs, and never be named. |
| Have the member fetch the whole history | Peers have pruned it, and joining would take ever longer. |
| Have each share say where its signer's log began | Shares are aggregated over one message. It needs new formats for certificates and evidence, in every verifier and the contract. |

So it is a known issue. Today only a member that has lost its log starts midway, and P7 does not cover that one. It must be solved before new members join in an epoch, or evidence costs anyone a stake.
