# 2299. What all the fixes cost

We ran 0.2.0 and `e0d32324` alternately, three times each, as in [2099](2099-what-the-fixes-from-1800-on-cost.md), with rounds of 5 s. Pairs are p50/p99 in ms.

| load | 0.2.0 | with the fixes |
|---|---|---|
| `--members 10 --rate 40000 --seconds 15` | 147/200, 145/192, 142/189 | 147/195, 143/195, 143/189 |
| its CPU for each transaction, in µs | 24.1, 22.7, 22.5 | 23.5, 23.5, 23.0 |
| the same for 10 s, with `--burst 300000@3000` | 519/2,368, 455/2,243, 454/2,275 | p50 of 367, 384, 395 |
| refused, of its 700,000 | none | 61,900, 35,811, 48,406 |

Without faults, the two are level. The burst still misses the promised median, and has refusals that 0.2.0 does not have. Ordered streams and 31 members were not measured.
