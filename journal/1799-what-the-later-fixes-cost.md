# 1799. What the fixes from 1400 on cost without faults

`a531fb94` and `7b2621ff` ran alternately, four times each, with the first command and the kind of machine of [1399](1399-what-the-fixes-after-0-2-0-cost.md): ten members, and 40,000 a second.

| build | p50, ms | p99, ms | a member's CPU, µs for each transaction |
|---|---|---|---|
| 0.2.0 | 145, 144, 147, 146 | 192, 195, 196, 199 | 23.9, 23.8, 23.6, 22.9 |
| fixed | 156, 147, 150, 146 | 204, 195, 201, 195 | 24.0, 23.3, 23.7, 22.6 |

Nothing was refused. The median of the medians is 2% higher, and the worst pair 7%. That run waited 2.8 s for the host's cores, and the others under 1 s.
As in 1399, the fixed build was a little slower in every pair, and we have not traced that. Overload, archives, Ethereum and 31 members were not measured.
