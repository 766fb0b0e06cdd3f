# 1022. Limit strangers' bytes at set-up

One client with no token had 197 MB confirmed in 2.3 s. Every member stores that, and an archive keeps it for ever. There are no fees.

| option | verdict |
|---|---|
| Set `anonymous_rate` | It counts transactions. A rate that allows 680 payments a second also allows 45 MB a second of the largest payloads. |
| Close a new network to strangers | The guide's first `submit` would fail until somebody issued a token. |
| A limit in bytes that applies when its key is missing | An upgrade would silently throttle running networks. |
| **A limit in bytes that `setup join` writes and mentions** | Chosen. |

It is the same token bucket as the rate in transactions, so a heavy address leaves room for a light one. In a unit test, an address that offers 64 MB a second gets its 256 KiB, and another loses none of 200 payments.

256 KiB is about twice the largest transaction that any network allows. Less than one such transaction a second would refuse it for ever, with the advice to retry, so the setting starts at 129.
The limit is for each member, so strangers can still add 0.7 TB a day to a committee of 31. An operator who cannot store that should issue tokens, and set `anonymous_rate = 0`.
