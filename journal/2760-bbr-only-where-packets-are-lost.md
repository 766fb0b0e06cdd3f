# 2760. BBR only where packets are lost

## The problem

Half a percent of loss collapsed a committee with default settings. The setting `auto` survived it, but could not be the default ([2462](2462-cubic-until-it-falls-behind.md)).
It inferred loss from probes that overtook payloads, which stalled machines and full links cause too. So on 31 machines that lost no packets it moved 112 to 230 of 930 links to BBR, and their runs were slower.

## Where to learn of loss

| source | verdict |
|---|---|
| `TCP_INFO`, by `getsockopt` | Needs unsafe code in our crate, or `tcp-info-sys`, which needs libclang to build. |
| `/proc/net/snmp` | Counts the whole machine, so one lossy client would move every link. |
| **`sock_diag(7)`**, with `netlink-packet-sock-diag` | The same counters for one connection, in safe code. Our systemd units already allow netlink. |

A packet counts as lost if it was sent again and has arrived, and the peer has not reported it twice (DSACK). So a peer that is only stalled loses none.
A link is sampled every 200 ms, and is lossy if three samples find new losses within 3 MB and 10 s. Bytes matter because CUBIC's window follows the share that is lost: three losses in a second are harmless at 5 MB/s.
Under BBR the counters go on, so a link no longer tries CUBIC again every ten minutes. The probes' test for overtaking is deleted.

## What it gained

Four members on three cores, alternately. Each cell is p50/p99 in ms for 5 s. The parent is `acd3b565`.

    larkspur bench --members 4 --rate 5000 --seconds 15 --round-seconds 1 --topology continent --seed 1 --loss 0.5

| 0.5% loss | first | second | third |
|---|---|---|---|
| The parent, by default (two runs, both with refusals) | 196/4,817; 352/6,357 | 4,358/8,585; 5,505/18,219 | 8,061/14,287; 8,225/17,433 |
| The parent, with `auto` | 291/1,163; 236/832; 287/676 | 182/307; 201/373; 198/672 | 173/305; 171/297; 170/285 |
| **Now, by default** | 176/389; 173/315; 181/610 | 165/245; 176/270; 160/332 | 165/303; 167/274; 167/305 |

| now, one run each | first | second | third |
|---|---|---|---|
| No loss (the parent: 136/186, 137/185, 133/168) | 133/192 | 132/180 | 146/194 |
| 0.1% | 164/270 | 145/205 | 156/213 |
| 2% | 242/795 | 243/395 | 281/721 |

On 31 overloaded machines at 250,000 a second, with no loss added, 15, 3, 9 and 13 of 930 links moved in four runs. We did not find out whether their tunnels really dropped packets.

## What it gave up

The old signal also moved links whose bursts waited for slow start. This one does not, so those bursts are as slow as with CUBIC alone.
