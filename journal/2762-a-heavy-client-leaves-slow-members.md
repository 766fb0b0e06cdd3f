# 2762. A heavy client leaves slow members

## The problem

On 31 machines at 250,000 a second, two to six members had half of their cores stolen. In one run admission, proposal and derivation each took over 200 ms at the slowest member, against 6, 82 and 69 at the median one.
The Rust SDK counted such a member as 10 ms farther. That is enough for a light client. But each transaction that a member holds also counts as 20 µs, so to a heavy client the other members are 35 ms away, and the slow one kept over a third of its load.
Hedging does not help until a member takes over twice as long as the rest.

## The change

A slow member now counts as farther by a quarter of its excess over the median member, if that is more than 10 ms. The penalty loses an eighth every half second, so load returns gradually.
We took a quarter and not all, because up to half of the members can be outliers, and all of their load would then move at once. Other parts were not tried.

In the router's model, a client sends 60,000 a second, a confirmation takes 250 ms, and three near members take twice as long. The figures are from the third second on:

    cargo test -p larkspur-client --lib a_heavy_client_leaves -- --nocapture

| | p50/p99, ms | sent to the slow three |
|---|---|---|
| Before | 267/523 | 8.6% |
| After | 264/289 | 2.1%, nearly all in the first second |

Those shares are of the whole run. With members that take three or four times as long, hedging already gave 263/289.

The first second is no better: a member must confirm slowly before it is known to be slow.
