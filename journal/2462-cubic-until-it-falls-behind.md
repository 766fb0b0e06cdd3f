# 2462. CUBIC, until it falls behind

## The problems

Every socket asked for CUBIC (journal 006). On real TCP with an MTU of 1,500 that had three faults.

1. At 0.5% loss its window fell to between 8 and 16 packets, which carries less than the ordinary load. The committee collapsed.
2. A burst each second waited for slow start each time, as Linux shrinks the window of an idle connection.
3. Sockets asked only once they were connected. Where BBR is the system's default, its pacing then stayed on: a batch of 40 KB took 12.3 ms to leave.

The third is mended by choosing before `connect`, and on the listener: 0.1 ms. A route with `congctl bbr` overrides both, and still gives 12.5 ms.

## The options for payloads

Ten members on 32 cores, with real packets, three runs each, alternately with the parent. 13,000 a second puts on each link what 40,000 does with 31 members. Each run has new keys, and so other leaders.

    larkspur bench --members 10 --topology continent --rate 13000 --packets --down 3 --seconds 15 --seed 7 \
        --set 'payload_congestion_control="bbr"'

| three down: p50/p99 | from 5 to 10 s | from 10 to 15 s |
|---|---|---|
| The parent | 164/216, 163/217, 149/196 | 165/208, 168/219, 149/240 |
| Always BBR | 148/203, 146/225, 143/198 | **170/340, 177/377, 173/412** |
| `auto`, in which no link changed | 150/198, 157/206, 165/213 | 159/203, 159/207, 148/193 |

BBR is the faster for ten seconds, and then steps up by 22 to 31 ms, as in journal 006. Its p99 rises too, probably because it probes the round trip every ten seconds with four packets in flight. We had hoped for 10 ms now that votes have their own connection. So it cannot be the default.

CUBIC with a documented setting would leave the collapse in place for whoever has not read that. So we built `auto`, in which each link starts on CUBIC, and moves to BBR for ten minutes once it has fallen behind three times in 10 s.

The same command with `--loss 0.5 --seconds 25`, and nobody down. The parent ran for 10 s.

| 0.5% loss | the first 5 s | the second | the worst of the rest | refused |
|---|---|---|---|---|
| The parent | 408/7,275, 481/7,438, 311/5,472 | 5,898, 5,734 and 4,882, with no p99 | | 1 to 6% |
| `auto`, in which 60 to 62 of 90 links changed | 274/741, 272/**1,565**, 255/**1,483** | 198/934, 197/774, 209/**1,081** | 184/320, 183/342, 194/291 | none |

**The change takes seconds, in which the p99 can miss the promise.** Three runs had loss for a minute, with four members 40 ms apart at 5,000 a second, and none refused anything. The final version, alone on four cores, had medians of 188 to 281, and one p99 of 1,114. Two earlier versions shared those cores with other runs, and had medians of up to 334 and 737.

## How a link knows that it has fallen behind

| signal | verdict |
|---|---|
| The kernel's window, from `TCP_INFO` | Built, and it worked. But none of our libraries reads that without unsafe code in our crate, so it was not kept. |
| The backlog in the link's queue | A slow peer or a full link has one too, and BBR would only add its pacing. |
| A probe on the control connection leaves 100 ms after a piece, is answered promptly, and finds the piece unread | Chosen. We took it that only TCP's own window delays one connection and not the other. |

The tables above are from a version that judged this at its next tick, and did not count the pieces that were still queued. It missed bursts.

## Why it is not the default

On 31 machines that lost no packets, at 250,000 to 350,000 a second, `auto` moved 112 to 230 of 930 links to BBR. Its runs also looked worse than CUBIC's ([journal 2396](2396-where-the-time-goes-after-the-first-changes.md)).
So we guessed wrong that only TCP's window lets a probe overtake payloads. The default is CUBIC, **and with it the collapse remains**. A signal that shows loss itself would end that.

## Bursts

1,000 transactions at once every second, four members 66 ms apart, on four busy cores. Medians of each 5 s, one run each:

| CUBIC | BBR | an even load, on BBR | `auto` |
|---|---|---|---|
| 285 to 295 | 246, then 153 to 192 | 142 to 192 | 289, then 150 to 194 |

Bursts that are over 5 s apart never change a link, and still wait for slow start. `net.ipv4.tcp_slow_start_after_idle=0` should end that, but we did not try it.

A link that returns to CUBIC keeps BBR's pacing until it is next made. We did not measure that.
