# 2201. Bug: in a restored wallet, another sender paid a key again or cancelled it

**Found by** an independent tester, in all three SDKs ([2193](2193-bug-two-more-copies-that-pay-again.md)). After a restore, a second sender was told that a paid key was cancelled, which then held for the first sender too. It also paid another key again.

**Cause.** A key belongs to the wallet, but a search kept only the caller's sender's transactions.

**Fix.** One search finds the transactions of the whole wallet, and a copy is whole for all senders at once. The salt is the key's digest, which ends in 12 zero bits, under a mask from the wallet's id, the sender and the expiry (rule 8 of [the specification](../docs/spec/wallet.md)).
The search unmasks each transaction in the log, and keeps those that end in those zeros. That also finds a sender whose first payment came after the backup.

| option | why not |
|---|---|
| Search for every sender in the copy's attempts | It misses a sender that is newer than the backup, such as a rotated key. |
| A fixed tag of the wallet in each salt | Salts are public. A stranger who copied one could make a dead key look paid, or fill the search's memory. It would also link a wallet's senders. |
| A mask without the expiry | One in 4,096 senders that use a constant salt would have all of their transactions kept. |
| 16 check bits, or 8 | The first leaves 48 bits for the key. The second keeps 94,000 of others' transactions in ten minutes at the peak load, where 12 keep 6,000. These are computed. |

**Tests.** `one_senders_payments_hide_nothing_from_another`, in all three SDKs, replaces the expected failure. It used to check where a second sender's own search began, and now plays a backup and a snapshot to their ends.
`test_a_stranger_who_copies_a_salt_takes_no_key` guards the mask. The test of a fast clock computes a salt by the specification in each language, so the three agree.

**Cost.** A search hashes once more for each transaction, and saves one in 4,096 of others'. A key's digest has 52 bits instead of 64: a copy that has found 10,000 of its own payments takes one of them for a new key's once in 450 billion keys.
`pay` then says that the key was reused, unless sender and payload are the same too. The salt and the names of the `copy` files have changed, but no release has had the old ones. A new sender in a moved wallet no longer waits for a search of its own.

**Not tried.** The other half of entry 2193, a wallet that cannot keep its note, stays open. Any other place for the note, such as `/var/tmp`, is missing or private in the same services, and others could write to it.
