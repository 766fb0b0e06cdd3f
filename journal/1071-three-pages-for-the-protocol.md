# Three pages for the protocol

**The problem.** `docs/spec/protocol.md` had grown to 13,900 words and 101 rules. Those on which a certificate rests stood among heuristics, many gave no reason, and R4 was one paragraph of about 400 words.

**The choice.** The pages are divided by what a mistake costs, and not by a rule's letter. So L1, L2, L10, M1, T2, T3 and K2 are with safety, and C6, R10 and R11 with timing. No rule was renumbered, as the code cites them.
Reasons made the whole longer, at about 17,000 words. But safety is 4,900 of those and recovery 4,200, and neither needs the page on timing.
Tuning numbers have names, and one table. Fractions of the deadline stay in their rules, as the proof of liveness uses them.

**What reading the code found.** No number was wrong, but the text left out eight things that the code does: the commit "docs: split the protocol into safety, recovery and timing" lists them.
The archive and Ethereum had both lettered their rules X1 to X6, so Ethereum's are now U1 to U6.

**A figure that left the runbook.** Before 0.1.0, a wiped member recovered in 3 to 6 s when transactions lived 20 s, and in 10 to 14 s when they lived 60 s, at 40,000 a second with rounds of 5 s on one machine.
It then went back only as far as live ids did. It now goes back a whole greatest lifetime (R18), which has not been timed at that rate.
