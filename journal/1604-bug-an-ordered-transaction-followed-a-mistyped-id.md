# 1604. Bug: an ordered transaction followed a mistyped id

**Found by** an independent tester.

**Seen.** A transaction was signed to follow a confirmed id with its last bit changed, and was confirmed.

**Cause.** The index of ids keeps the second of an id's expiry and 16 bytes of its hash (S6).

**Fix, in part.** The gateway keeps a checksum of 16 bits for each of the last four million ids that it has seen certified. It refuses with `out_of_order` if the index finds the predecessor at an entry with another checksum.
That alone failed the tester's own script, whose predecessor had only an early certificate. So it also keeps the checksums of the last 50,000 ids that it has taken in (`nor_of_one_that_its_member_has_confirmed_early`).

| option | why not |
|---|---|
| Compare whole ids when a batch is derived | It is the whole fix. But members that differ in it derive different batches and halt, so it needs a new protocol. The store's records have only the short id, so it needs a new store too. |
| Read the predecessor's batch in the gateway | Any client could make the checkers wait for the disk. If the read were done aside, the stream's later transactions would overtake this one and be refused. |

**What is left.** A predecessor that is still in flight at another member, was certified before the member started, or is older than those checksums. A Byzantine member can also skip the check.
The transaction then still follows the one id that shares 128 bits with the name, so no order is broken. `known_issue_an_ordered_transaction_can_follow_a_mistyped_id_of_one_in_flight`.

**Tests.** `an_ordered_transaction_cannot_follow_a_mistyped_id_of_a_certified_one` replaces the known issue's test, which passed but took 40 s.

**Cost.** Up to 13 MiB, one insertion for each new transaction, and one look-up in memory for an ordered transaction whose predecessor is not waiting at the same member.
