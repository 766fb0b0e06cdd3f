# Give `bench` real packets

## The problem

The proxy ends TCP at both sides, so members saw a loopback with no loss and no slow start. The simulator has neither too. So nothing that we ran could show what loss does to a committee.

## The options

| option | result |
|---|---|
| `netem` | The kernel that we test on does not have it. |
| A namespace for each node, joined by a switch | `testing/faults` works so. Here every call to an admin port, and each of the load's sockets, would have to be made inside the right namespace. |
| **One namespace, and an address for each route** | A packet to a route's address leaves by a TUN device, and comes back with its source and destination swapped. The swap keeps all checksums valid. |

The last fits the proxy's routes as they are: members already dial an address that the harness gives them. So topologies, partitions, caps and replacements work with no code of their own.
Making a TUN device takes an `ioctl`, and we forbid `unsafe`. The crate `tappers` does it with no dependency that we lacked on Linux but `windows-sys`. `tun-rs` would have brought a netlink stack into the shipped binary.

## What it shows

`larkspur bench --members 4 --rate 5000 --seconds 10 --round-seconds 1 --topology continent --seed 1`, with the members of `4e01fe61`, once each on three cores:

| | p50/p99 of the first 5 s, ms | of the second | the harness's cores |
|---|---|---|---|
| The proxy | 137/175 | 136/180 | 0.3 |
| `--packets` | 138/211 | 135/197 | 0.4 |
| `--loss 0.5` | 309/3,359 | 3,605/6,980 | 0.3 |

Without loss the two agree at the median. Half a percent of loss breaks the latency promise of that release at an eighth of the rate for which it is made.

## Limits

- It was run only with four members. A thread is given 40 MB/s, which is a guess. If a thread falls 16,384 packets behind, the kernel drops more, and the report does not count them.
- Losses are independent. Real ones come in bursts.
- All nodes share one kernel's settings for TCP.
