# The baseline

This is the first version that does the main job from start to finish: a signed transaction in, a
verified pre-confirmation out, later settled at that position. It is tagged `baseline`. Later
versions are measured against it.

## On 31 machines

Four-core AMD EPYC virtual machines on the `continent` topology, one eight-core load machine a region,
default traffic, rounds of 5 or 10 s, played by `tools/hosts/run.py`. These are single runs of a
build made eleven minutes before the tag, which lacked the simulator's first three fixes. Nothing was refused or unknown in
any, and everything settled at its position.

| case | p50 | p99 | longest gap | worst 5 s | CPU a transaction |
|---|---|---|---|---|---|
| 40,000/s, all up | 138 ms | 187 ms | 108 ms | 139/200 ms | 10.0 µs |
| 10 down (region 1 and two of region 2) | 199 ms | 338 ms | 168 ms | 227/375 ms | 10.0 µs |
| the same ten, with the leader, killed and back | 163 ms | 292 ms | 113 ms | 226/330 ms | 9.7 µs |
| ... frozen and back | 157 ms | 390 ms | 344 ms | 225/741 ms | 9.5 µs |
| ... cut off and back | 161 ms | 461 ms | 364 ms | 227/705 ms | 9.5 µs |
| 200,000/s | 160 ms | 748 ms | 176 ms | 184/815 ms | 4.6 µs |
| 250,000/s | 174 ms | 1,063 ms | 203 ms | 451/1,196 ms, outside P3 | 4.3 µs |

Two things stand out. With ten down, the wait steps from 178 to about 225 ms after ten seconds and
stays there. And the first seconds of a heavy load are slow.

## A backlog, and real rounds

Four members on two-core machines, a ledger and a load machine, 40,000 a second, one-minute rounds
(`tools/hosts/plans/backlog.json`, the same build). The ledger is stalled from the start. At the peak
every member is killed and started again; 20 s later the ledger carries on, and the load goes on for
another 44 s or more. Every position was checked against the ledger.

| backlog at the restart | payloads | confirmed and settled | largest member | ledger | longest gap |
|---|---|---|---|---|---|
| 29.0 million | default | 32,000,000 of 32,000,000 | 296 MiB | 257 MiB | 409 ms |
| 87.0 million | 8 bytes | 89,600,000 of 89,600,000 | 278 MiB | 251 MiB | 405 ms |

The longest gap is the restart: members were ready after 0.3 s, and the slowest after 1.4 s. The machines
were not rebooted, so some files may have come from the page cache. A stalled
ledger still takes posts, so the backlog was unsettled, but not unposted.

One round of 12 minutes on 31 machines (`twelve-minutes.json`, at "Keep the logs of members that share a
host apart") settled all of 29,028,000 at their positions. The wait was 138/177 ms, the worst 5 s had
144/264 ms, and the largest member took 360 MiB.

## On one machine

32 virtual cores of a quiet AMD EPYC without AVX-512 IFMA, at the tag. **The baseline fails here.**
`larkspur bench --members 31 --rate 40000 --seconds 30`, two runs of each, of 1,200,000 transactions.
A round was closed by hand once the load had ended.

| case | p50 | refused | unknown | CPU a transaction |
|---|---|---|---|---|
| all up | 12.1 s, 12.3 s | 413,314; 217,753 | 34,993; 2,253 | 53 µs, 50 µs |
| `--down 10` | 2.0 s, 86 ms | 60,283; 0 | 0; 0 | 48 µs, 31 µs |
| `--topology continent` | 15.2 s, 15.6 s | 208,360; 202,872 | 13,644; 15,300 | 50 µs, 53 µs |

Three of the runs also broke P4, by leaving rows unanswered. With `--seconds 8 --burst 400000@3000` and
the leader killed with 329,000 to 490,000 in flight, three runs refused 192,000 to 230,000 of 720,000.
All that was confirmed settled at its position. Journals 060 to 064 give the causes and what followed.
