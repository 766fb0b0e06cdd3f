# 761. Sign the load from tables

**The problem.** Signing took 30 to 39 µs a transaction, and only four million fit in memory beforehand. So no load could go on at 500,000 a second.

**Options.** More memory only moves the limit. A prototype took 65,536 nonces in turn, which a verifier could exploit. We made each account's secret, and each row's nonce, linear in its number. A point is then the sum of two or three
from a table, and 256 are encoded with one inversion. Every signature is valid and has its own nonce. The keys are worthless.

**Measured** on one machine of 32 cores without AVX-512 IFMA, with data in memory, in three runs. The leader is killed at 4 s.

    larkspur bench --members 4 --rate 400000 --seconds 7 --ahead-mib 256 --topology continent --round-seconds 2 --faults FILE

The generator, the SDK and the proxy together used 3.9 to 4.1 cores, and were 5 to 8 ms late at p99. About half of that load was refused, so they verified only half of the proofs. We have not run a million a second, or checked 25 million transactions.

The committee confirmed 143,000 to 199,000 a second. The report's new `member_threads` named the limit at once: the one thread that checks a member's own clients ran for 93 to 96% of the time.

## Larger limits showed no gain, and are not in

The same runs alternated with four more changes together: blocks of up to 8 MiB and optimism that grow with the certified rate; no more load into a lane whose bundles are not acknowledged; threads sized from the machine;
and the queues for deriving and indexing in the window. Pairs are p50/p99 in ms.

| | without | with |
|---|---|---|
| Four members: millions refused | 1.38, 1.37, 1.45 | 1.53, 1.55, 1.42 |
| 31 members at 40,000 a second, which fills this machine | 532/2,122, 263/399, 260/377 | 832/1,798, 530/1,124, 388/612 |
| Seconds for which the machine's cores waited for their host | 62, 9, 21 | 118, 97, 44 |

Latency follows the last row, so this neither clears those changes nor convicts them. Neither load came near a rate at which blocks grow. They need a quiet machine, one at a time.
