# The simulator gets machines that stall

**The problem.** On 31 virtual machines, with ten down and a leader whose host took half of its cores, the committee confirmed 20,000 to 37,000 of 40,000 a second while the machines were three quarters idle. No simulated run had ever shown that.
A simulated member stepped at the very millisecond that it asked for, and messages cost it nothing. So `Pace`, which reacts to late timers, had never run in the simulator at all. Nor could one run 250,000 a second in reasonable time.

**What was added.** All of it is off in a `Scenario` unless it is asked for, and draws no random number then. Seed 42 has the same trace before and after, byte for byte.

| | model | where the numbers come from |
|---|---|---|
| Stalls | In 80% of each 100 ms a replica stands still, for 1 to 96 ms and mostly for a few. | Fitted, with the jitter, so that 31 members give the 139/186 ms that our better machines gave. They give 140/181. |
| Jitter | Up to 6 ms on each message, in order. | The same. |
| Messages | 5 µs each, in or out, and 2 µs for each KiB received. The next step waits for that. | A guess at the replica's share of what was measured. It is not fitted, and a step's own messages still leave at its start. |
| A sick member | It stands still for 20 to 60 ms of each 80. Its checks are up to 120 ms late, and its jobs and syncs up to 30. | Chosen so that the committee collapses as it did on the machines. |
| Scale | One transaction has the bytes and the CPU time of up to 80. | |

`larkspur-sim measure` runs one such scenario from flags, and tests build theirs from the same flags (`Experiment::of`). Pairs are p50/p99 in ms, with the protocol of `4e01fe61`, one run each:

| `measure …` | result |
|---|---|
| `--ms 4000` | 140/181 |
| `--down 1 --ms 4000` | 156/229 |
| `--sick-leader --ms 4000` | 233/375 |
| `--down 1 --sick-leader --ms 5000` | **537/1,442, and 21% refused**: 29,000 a second |
| `--outage frozen --row 10 --ms 5000` | 168/777 |
| `--rate 250 --scale 50 --signature-us 3 --mbit 2000 --ms 3000` | 171/227 |

**The scale flatters the window.** The protocol counts a scaled transaction as one, so its cost is 2.3 times too low, and limits on counts are ten times too far away. Offered 600,000 with a sick leader, the simulator still confirms 155,000 a second, where the machines confirmed 19,000.
The cure would be a switch in `admission::cost` that only the simulator sets. We did not want one in the code that ships. Use `--scale 1` for a question about the window.

**A mistake.** The attackers were at first taken from views up to n, and view n belongs to the next rotation. One of them could therefore lead twice, which a test took for an honest leader that failed. Figures for attacks from before "sim: attackers of a measurement all lead in one rotation" may have one attacker fewer.
