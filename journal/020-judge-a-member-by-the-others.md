# A client judges a member by the others, not by a timeout

## The problem

A frozen member keeps its connection open, and one that is cut off answers pings. To keep p99 under
1 s, the client must leave it within a few hundred milliseconds. But a change of leader also
silences everyone for 600 ms, and a burst of 400,000 takes seconds. A timeout short enough for the
first case would resend everything in the other two. We did not build a plain timeout.

The router does no I/O and reads no clock, so it runs against a model in simulated time: 31 members
in four regions, a batch every 20 ms, 140 ms to commit, one client at 10,000 a second. All figures
here are the model's, not a real committee's. "Copies" is transactions sent for each one submitted.

    cargo test -p larkspur-client --lib -- --nocapture

## What we tried

In every version, a member goes on trial when its oldest transaction is late and a later one has
been confirmed, and the trial's clock runs only while new batches come. Spare copies ("scouts") go
to other members meanwhile, since a client whose whole region is frozen sees no confirmations at all.

1. **On trial, answer an eighth of your backlog within the grace.** This is an absolute pace in
   disguise: 6,250 a second. A burst of 400,000 into a committee that does 100,000 a second gave
   **3.03 copies**, and took 10.2 s. See "Run the router against a model of 31 members, which shows
   a burst being tripled".
2. **Keep a quarter of the fastest member's pace.** The burst: 1.000 copies, 4.7 s.
3. **Scout the nearest first, and send nothing new to a member on trial.** With ten frozen, p99
   fell from 753 to 716 ms. But the test of members that confirm one transaction a batch went from
   629 ms to **6,075 ms**.
4. We guessed that far members' confirmations were not being counted, because a nearer member had
   already shown a newer batch. That was a real flaw, and we mended it, but the figure did not move.
   The cause was that once the load ends, a dripping member is the fastest one, and is judged
   against itself.
5. **Give an idle member 32 spares with its scout**, to set a pace. Dripping: 655 ms.

## What we chose

Version 5, with a budget on what convictions may move (see entry 021). The ten that fail are the
client's whole region and two of the next nearest. The window is the 5 s that holds the damage.

| case | p50 | p99 | copies |
|---|---|---|---|
| ten killed | 170 ms | 269 ms | 1.03 |
| ten killed, no batch for 600 ms | 171 ms | 729 ms | 1.03 |
| ten frozen, or cut off | 171 ms | 716 ms | 1.09 |
| ten frozen, or cut off, no batch for 600 ms | 171 ms | 969 ms | 1.10 |
| nobody fails, no batch for 3 s | | | 1.004 |
| a burst of 400,000, with a 600 ms stall in it | | | 1.000 |

At 400,000 a second into a committee that does 100,000, the client sent 0.65 copies, kept the
committee busy, and refused the rest within 1.1 s.

## What it costs

A client cannot leave frozen members before the next leader has confirmed something. So for the
region that is lost, the margin under 1 s is thin, and it shrinks by as much as the gap grows.

The model shares each batch equally among lanes. A leader that starved some lanes for longer than
the grace would get their honest members convicted.
