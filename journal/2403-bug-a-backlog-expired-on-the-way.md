# 2403. Under overload, the lanes carried what expired on the way

**Found by** four members on too few cores, with transactions that lived for 300 ms.

**Cause.** A backlog is first in, first out, and admission keeps one of 250 ms. So nearly all that got a turn had too little time left, and was checked, sent and ordered only to be left out.

**Fix.** The replica tells the gateway how long its last bundle took to be sequenced. A transaction that has waited for over 50 ms, and expires sooner than that by the committee's time, is refused as `overloaded` before its signature is checked.
It takes no credit, so the turn goes on to newer ones. One that has a position still gets it. Without a backlog nothing changes, however short the lifetime.

Four members and the ledger shared one core, and were offered 80,000 a second for 10 s. Each row is one run, and the second is of a development build, so compare only within a row.

| confirmed a second | a lifetime of 30 s | 300 ms | answered `expired`, of 800,000 |
|---|---|---|---|
| `4e01fe61` | 21,342 | 1,847 | 406,335 |
| With the fix | 15,360 | 8,523 | 62,170 |

So short lifetimes keep 55% of the rate, where they kept 9%. We did not trace the rest. Some may have waited in their connections, which admission cannot see.

**Test.** `what_a_backlog_has_left_too_little_time_is_refused_and_takes_no_credit`.
