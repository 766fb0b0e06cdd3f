# 1413. Bugs: a fate rested on a server's memory, or on its word

**Found by** reviews, in entries 862 and 880. Once the ledger had pruned an id, nobody could tell whether it was paid, and a wallet's payment stayed unknown for ever. On Ethereum, one's own follower could have a settled transaction called dead. Both were thought to have no fix.

**Cause.** Clients knew only one way to ask about an id: a server's index.

**Fix.** An id holds its expiry, so it can be only in the batches of one greatest lifetime, or in a round that those have not absorbed. All three SDKs now read those (rule U7). They check no certificates: each batch names the one before, and one path to a final round proves the last.
A search serves all of one sender's transactions that expire in the same minute, so a market maker's quotes share it. It outlasts its call, so a wallet's calls of 30 s add up.

**Tests.** `ones_own_follower_cannot_have_a_settled_transaction_called_dead`, and `the_ledger_prunes_by_the_archive_and_is_restored_from_it_with_any_backup_or_none` on a ledger that has really pruned.
Python and TypeScript each have "the settled log shows what was paid and what is dead", on both ledgers.

**Cost.** Such an answer reads five to six minutes of the log. By arithmetic that is under 10 MB if the network is idle, and 3 GB at 40,000 transactions a second. We have not measured it under load, where Python will need minutes.
On Ethereum every "dead" pays that, except for a ledger-only transaction, and the follower must still have those batches. The verdict has no signed proof.

**Rejected.** The ledger could search its archive, in one place for all SDKs. But any made-up id would cost it those gigabytes, and it promises to sign no absence for what it has pruned.
