# 1361. A wiped follower gave up history that others had

**Found by** an independent tester. With one bad chunk in its archive, a follower started on an empty disk 5 s before the ledger and members, which had every batch. Its log began after that chunk, and it said `pruned` of all earlier payments.
[1242](1242-bug-a-wiped-follower-did-not-go-on-from-the-head.md) brought this in.

**Cause.** A refused connection counted as "nobody has it".

**Fix.** It asks again until somebody supplies the chunk, or the ledger and most sources say that they lack it. On Ethereum the ledger's URL may be the follower's own, so there `catching_up` and `stalled` count as lacking it.
It first asks them for closing proofs. Without that, a follower whose sources show no later committee waited for ever on a chunk that it could not verify.

Beginning at height 1 meanwhile was rejected. If the chunk then turned out to be lost, the log would stop there for good, as in 1242.

**Test.** `a_wiped_follower_gives_up_no_history_that_its_sources_may_yet_supply`.

**Cost.** With an empty disk and a bad chunk that no source gives, it serves and archives nothing while the ledger or half of its sources are down. It says so once a minute.
On Ethereum, a second follower does not wait for a named one that is behind, once most members have pruned the chunk.
