# 692: Give up a view without voters at once

**This is an attempt. [781](781-views-after-a-restart.md) has the rule as it is.**

**Problem.** A restarted member abstains for the rest of the view (R12). If others then fail and the quorum needs it, that view cannot commit, and yet everyone waited for its deadline.

**The rule.** A member complains at once if a quorum is up, but none is left without the members that have timed out in this view or that it does not hear.

**Options.** The runs are those of [690](690-earlier-retries-cure-restarts-and-hurt-slow-links.md), with its option 2.

| p99 of the worst 5 s, in ms | swap | roll | heels |
|---|---|---|---|
| wait for the deadline | 703, 713, 684, 308 | 855, 689, 721, 849 | 981, 880, 884, 442 |
| 1. count the timeouts that restarted members send anyway | 357, 379, 321, 307 | 767, 702, 747, 753 | 496, 631, 535, 443 |
| 2. and a member that abstains counts itself, and times out | 357, 379, 321, 307 | 829, 702, 747, 677 | 496, 631, 535, 443 |
| 3. and it need not have joined `silence_ms` ago (best) | 357, 379, 321, 307 | 577, 481, 603, 542 | 613, 625, 536, 443 |

We first thought that nobody says that the view is lost. But a member gives up the views in which it abstains once it has committed a fresh block, and repeats that timeout, so option 1 needs no new message.
In *roll* the last member to return cannot commit a fresh block, as the view is lost by then. Option 2 was meant for that, and did nothing, because it had borrowed the wait after joining from T7.

A prototype put the last view in which a member abstains into its complaint. That also covers several members that all lack a fresh block, of which none alone makes the difference. Together with shortening a term
when a member returns, its worst seeds were 344, 418 and 633. It changes the members' protocol, and so would rule out upgrading them one at a time. Shortened terms also let attackers lead 41% of the time instead of 30%.
So *roll* and *heels* still miss the target of 400 ms.

With f members in a crash loop, option 2 changed almost nothing: 338, 208, 246 and 223 without it, and 327, 208, 246 and 223 with it.

**What f Byzantine members can do.** Nothing alone: the rule needs more than f members that are unheard, abstain or have timed out. Members that only say that they cannot lead are not counted, since they may vote,
and a Byzantine leader can make honest ones fall behind. While an honest member is unheard or abstains, attackers can end a view at once instead of after a deadline. That includes a member that only one other does not hear.
The rule lapses once the same work has been due for n views, so Theorem 1 stands. The prototype kept such views out of the backoff. We count them, so T6 and its argument are unchanged.

**Signing.** No signing rule changes. A member could always time out before its start was complete, and until then it counts toward f.

**Why it is not in.** It was checked only on top of 690, which failed, and under load it gains little while members have not caught up. Alone, one of the five seeds of the test that stopped 690 misses the bound.
A quarter of other seeds do so without it, so that may be chance, but we have not shown it.

**The code** is in the commit "protocol: give up a view without voters at once", which a later one removes.
