# 693: Script the harm of a vote that leaves before its sync

**Problem.** Campaigns found the planted bug `vote-before-sync` at one seed of 40,000 ([670](670-give-each-timed-check-its-own-cores.md)), which any change to the protocol could move.

**Why it is rare.** A restarted member abstains in every view that its peers know to have begun (R12), so forgetting a vote is nearly always harmless. Crashing one member just after it votes would not do either.
A quorum must forget that the view had begun.

**Chosen.** A scripted test: every disk hangs just before a handover, and then all members lose power. With the bug, its second seed has a member vote for two blocks at one rank, within a second. No drawn seed plays differently.
