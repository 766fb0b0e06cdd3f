# The first second of a load is TCP's

## The problem

On 31 machines with region 2 down, two of three 10 s runs missed the target for p99, at 438 and 454 ms.
All of the miss was in the first second, whose p99 was 498 and 516. Every later second was under 260. No
view failed, and hardly a sync was slow. On one machine, where the proxy makes the delays, the first second
is like any other.

## What we saw

Four machines with one down, at 8,000 a second, show the same on a smaller scale. We sampled `ss -ti` there.

- TCP counts its window in segments, and starts at ten, as it does again after a pause. We send many small
  ones. Under load a link between members had grown to 26 to 36, and a client's link to a member 25 ms away
  to 44 to 51. Growing takes two or three round trips, and a transaction crosses five or six such links.
  With region 2 down, its clients' links are among the long ones.
- The receiver's window held a link up for as much as 144 ms.

The second is measured. That the first explains the rest is our inference: we did not change the initial window.

## What we tried

| design | result |
|---|---|
| CUBIC in place of BBR (journal 006) | The first second stayed slow. |
| Touching memory at the start (journal 008) | It cured a like fault on one machine, and not this. |
| Receive buffers of 4 MiB from the start ("Try wide receive buffers from the start") | No link was held up by the receiver any more. The first second's p99 was 320, 281, 246, 268, 225, 250 ms, alternately with 287, 247, 297, 307, 291, 270 without. |

The last is perhaps 30 ms better, which is within the spread, and it would let each flooder park 8 MiB in the
kernel. We removed it.

## What we chose

To leave it. It is paid once, when a load jumps from nothing to the peak in an instant. Keeping the windows
open would take an idle committee as many packets as a busy one. An operator who expects such jumps can raise
`initcwnd` on the routes and turn off `tcp_slow_start_after_idle`; we have not measured that.
