# Posters' probes filled the ledger's link, and a stranger could make them all yield

**How it showed.** The review of settlement found both. With 40,000 transactions a second and 250 Mbit/s into the ledger, 31 honest posters never cleared a backlog that one clears in 20 s.
At 1 Gbit/s, with ten members not posting, a stranger who posted one true batch just before each probe made the lag grow by half a second each second.

**Cause.** Every member sent 4 MiB in each cycle for as long as the ledger was behind, which is 134 Mbit/s in all. And one repeat in a probe was taken to mean that another poster was doing the work.

**Fix.** G15, in `poster/rival.rs`. A member yields only to progress that it has seen in the posted height. After a slow probe it backs off, in proportion to the probe's time. After a quick one it takes a turn
unless the ledger gains on the log. A turn is not handed over during a backlog, and its last posts are no longer cancelled.

| load a second, link, backlog | before | now |
|---|---|---|
| 40,000, 250 Mbit/s, 10 s | 23 s behind after 70 s | level after 35 s |
| 10,000, 100 Mbit/s, 20 s | 67 s behind after 70 s | level after 35 s |
| 40,000, 1 Gbit/s, 2 s, raced | 38 s behind after 70 s | level throughout |
| 10,000, 50 Mbit/s, 20 s | not run | level after 150 s |

Each is one run on a busy machine.

**What failed.** Backing off only while the ledger moves: at 50 Mbit/s the next wave of probes came before the winner's posts had landed, so it never moved. Hence the random pause after a slow probe, whatever the ledger does.
Capping every backoff at a minute would leave the probes nearly half of such a link, so the cap holds only while the ledger does not gain. Handing over in every round then still set off a new wave each minute.

**Cost.** On a narrow link the first wave of probes still wastes about 20 s. Whoever posts 1.2 times as fast as the log grows, and no slower than a probe, keeps the others out.

**Tests.** `keeping_up.rs`, whose two tests were 81 s behind after 100 s before the fix, and those of `rival.rs`.
