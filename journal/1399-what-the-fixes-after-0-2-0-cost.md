# 1399. What the fixes after 0.2.0 cost without faults

Each entry from 1200 on gives its own cost, which is mostly a wait during a fault. This one measures them together, on a healthy network.

`a531fb94` and `180e33cf` ran alternately, three times each, on one machine of 32 cores without AVX-512 IFMA, with the data on a tmpfs:

    larkspur bench --members 10 --rate 40000 --seconds 20 --round-seconds 3 --topology continent
    larkspur bench --members 4 --rate 200000 --seconds 8 --round-seconds 3 --topology continent

| case | build | p50, ms | p99, ms | a member's CPU, µs for each transaction | refused |
|---|---|---|---|---|---|
| 10 members, 40,000 a second | 0.2.0 | 146, 143, 141 | 192, 193, 194 | 23.6, 24.2, 22.4 | none |
| | fixed | 151, 146, 144 | 203, 194, 190 | 23.3, 23.0, 22.9 | none |
| 4 members, 200,000 a second | 0.2.0 | 323, 345, 233 | never, 2,050, 437 | 24.7, 23.8, 22.5 | 22,815, 9,524, 0 |
| | fixed | 222, 225, 235 | 377, 439, 755 | 22.8, 22.5, 22.8 | none |

With ten members, the median was 2 to 5 ms higher in each pair. We did not trace that. The first two runs of 0.2.0 each waited 18 s for the host's cores, and the others at most 1 s, so the second case shows no gain.
It is there because its rate is high enough for striped posting, which now has a bound.

Archives, Ethereum and 31 members were not measured.
