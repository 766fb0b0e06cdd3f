# 2864. A cold start waited for receive windows

## The problem

On 31 machines, a load of 600,000 a second that began at once had p50/p99 of 630/2,310 ms in its first second. That broke the promise at every rate from 400,000 up. A wider congestion window and warm memory changed nothing.
Members' logs showed that clients delivered their full rate from the start. But after 460 ms only four blocks had been made, with 1,500 transactions in all.

## The cause

A link of 70 ms needs a window of about 500 KB at that rate, and Linux begins with a receive window of 64 KiB. We sent 150 KB every 20 ms over an idle connection, through a TUN device that delays each packet by 35 ms.
The table has the longest that a message took in ms, one way, in each direction or run.

| MTU | as it was | `SO_RCVBUF` before connecting |
|---|---|---|
| 60,000, as on those machines | 281, 492, 645, 646 | **47, 46, 47, 46** |
| 9,000 | 291, 270 | 141, 140 |
| 1,500 | 344, 347 | 344, 346 |

With large packets the kernel widens the window slowly, and the delay lasted for up to a second or more. With small ones the sender's slow start is the limit, and **this change gains nothing**. A process cannot set that window.

## The options

| option | verdict |
|---|---|
| `SO_RCVBUF` before connecting and listening | Chosen. It ends the kernel's own tuning, and is capped by `net.core.rmem_max`. So it is set only if a trial socket is granted all 4 MiB. |
| The same after the handshake, so that strangers get no large buffer | It worked here, but we expect older kernels to keep the first window for good. |
| Raising `SO_RCVLOWAT` and lowering it again | As good, and it leaves the tuning on and needs no setting. None of our libraries offers that option without unsafe code. |
| Sending padding over each new link | Not built. It would change the wire format, and the sender's window shrinks again when the link is idle. |

On 31 machines with this change, the first 5 s had 303/610 at 500,000 a second and 239/532 at 400,000, one run each. Those were other machines, and the build had other fixes too.

The public ports are unchanged: strangers can open thousands of connections there.
