# Heartbeats, and two rules for hedging

This replaces the watchdog of [020](020-judge-a-member-by-the-others.md) and [062](062-resend-less-into-a-backlog.md).

## The problem

The Rust SDK could tell a frozen member from a stalled committee only by a confirmation from elsewhere. So it waited 300 ms, sent a copy, waited for
that, and then for a grace. During a change of leader it could not tell at all. It also closed a suspect's stream, so a wrong suspicion
under overload left transactions that could be neither confirmed nor refused.

## The options

| option | why not |
|---|---|
| Poll `Status` while waiting. | A cut-off member answers it, and it costs a call and a header each time. |
| A ping inside the stream. | It queues behind the client's own transactions, just when there is an overload. |
| Heartbeats on every open stream. | 10,000 idle connections would cost 250,000 writes a second. |
| Heartbeats that stop when no batch comes. | In a change of leader all members fall silent, and the frozen ones cannot be told apart. |

None of these was built.

## What we chose

A member sends a heartbeat only on a stream to which it owes an answer, and only while its replica has just heard from f others. That is at most four
empty messages for a usual wait, and none on a stream whose answers come every 40 ms. The client copies what a member holds if it is *silent*, or
*late* compared with a newer transaction, and keeps the first stream open. `crates/client/src/submit/router/hedging.rs` has the argument.

## The runs

`larkspur bench --members 7 --topology continent --seconds 10`, against `99910d6`, alternately. Other work kept about 20 of the
machine's 32 cores busy, so these show a direction and no more. Figures are the p99 of the worst 5 s, in ms.

| at 3,000 a second | before | after |
|---|---|---|
| `4000,pause,0 4,`, runs in which the committee did not stall | 379, 412, 430, 449, 467, 471 | 201, 218, 234, 242, 270 |
| `4000,partition,0 4,`, likewise | 461, 481, 520 | 250, 279, 295, 295, 338, 350 |
| `4000,pause,1 5 with_leader,`, on the first build of this design | 582, 639, 643 | 487, 494, 578 |
| `--attack ignore-clients`, ten runs, with attackers drawn anew in each | 428 to 860 | 469 to 660 |

With the leader frozen, no certificate came for 340 to 420 ms, and that now sets the figure.

With `--rate 180000 --down 2` on eight cores, 1.50, 1.58 and 1.61 million of 1.8 were confirmed before, and 1.56, 1.55 and 1.33 after. No outcome was unknown in either.

## What we guessed wrong

- We took a member to be late at twice the wait of the f+1 slowest. Under overload, honest members' waits differed by up to three times, and
  9 to over 20 of them were called late in a run. With a factor of four once that wait passes `hedge_after`, it is 2 to 6.
- We counted a probe only if it was the first to confirm its transaction. A member that ignores its clients still confirms what others have had
  sequenced, and being nearer it does so first. That gave a p99 of up to 1.8 s, until every probe counted.
- We expected much less code. The rules went from 256 lines to about 240.

A member that ignores its clients can still pass the probe that ends its ban, in the same way. It then costs its clients one more delay, at intervals that double up to 16 s.
