# 730. Runs that prune again, under the stricter audit

[710](710-a-review-of-the-history-bound-and-the-changed-tests.md) shortened the greatest lifetime of the `dense` runs and tightened the audit of `clock_ahead`. Neither had been played.
Someone else played each run below once, on five cores. The nodes were a release build of `0828759e`, and the audit and the player were those of `93475eb6`.

| run | seed | episodes | settled | result | members' `clock_ahead` | `oldest_height` at the end |
|---|---|---|---|---|---|---|
| `clock-behind` | 323293425 | 1 | 27,663 | Held | 0 | 1 |
| `clock-ahead` | 18648089 | 1 | 27,872 | Held | 0 | 1 |
| `clock-blip` | 233932561 | 1 | 27,838 | Held | 0 | 1 |
| `damage`, with `--init=--max-lifetime-ms=8000 --lifetime-ms 4000` | 758485398 | 31 | 368,212 | Held; missed: `p3_fast` 1 of 29 (p99 1,134 ms), windows 1 of 35 | 0 | 4,774 to 5,012 of 5,333 |
| `dense` | 984727174 | 37 | 744,849 | Held; missed: `p3_fast` 1 of 20 (p50 352 ms) | 1,259 | 6,738 to 7,083 of 7,815 |
| `--episodes skew`, 90 s at 500 a second | 799182160 | 6 | 46,047 | Held | 12 | not read |

- Members prune again: in `damage`, each one's `oldest_height` rose over 20 times. In `dense`, wiped members came back with a log that began midway.
- We had guessed that the `clock-*` runs would test the new rule. They do not: the ledger did not believe its clock's jump (G25), and no round was seen to close in the future.
  Wrong clocks on members do test it. The rule for the ledger's own `clock_ahead` has still met no such answer.
