# 1405. Bug: a wallet whose directory was missing paid again

**Found by** a review. A wallet made its directory if that was missing, as when a volume is not mounted. `pay` then paid a second time, and `cancel` called a paid key cancelled.

**Cause.** A missing attempt was taken to show that none had been made, with no evidence that this was the wallet at all.

**Fix.** A wallet has a mark, `larkspur-wallet`, which only `Wallet.create` or its owner makes. `create` fails the second time, so that no program calls it at each start. The mark is read before every new attempt, as a volume can go while a process runs.
To require only that the directory exists would pass an empty mount point. A directory of 0.2.0 is known by its attempts, and gets the mark. TypeScript's own stores follow the same rule, for a browser that clears its database.

**Tests.** `a_wallet_whose_directory_is_missing_pays_no_key_again`, its like in Python and TypeScript, and the vector "an empty mount point".

**Cost.** A new wallet takes one more step, which breaks programs that relied on the first call to make it. One more read for each payment.

## An old copy

The design that came closest derives the salt from the key, and looks for it in the log before a key's first attempt. It cannot work, and nor can any other, while `force` is to pay past a silent committee:

1. In one history, key K was never used, and the committee falls silent.
2. In another, K is pre-confirmed, the committee falls silent before it posts that batch, and the directory is restored from before K.

The directory, the ledger and all that answers are the same in both. `force(K)` must pay in the first, so it pays in the second, and the first payment settles when the committee returns.
Only the log could refuse the second, if both had one id. But an id holds an expiry, which must be minutes away: that is what lets members and the contract forget ids.

With a running committee the search would be possible, but not within a call's 30 s. A copy looks like a wallet that has been idle, so each start would read the whole log since its last payment, as an excerpt can omit an entry. At 40,000 transactions a second that is over 400 GB for each idle day, and servers prune it.
We did not build it. An application that serves each reference once, as the guide asks, is safe from an old copy. `known_issue_an_old_copy_of_a_wallet_pays_a_key_again` stays.
