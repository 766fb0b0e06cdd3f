# 2320. Bug: tills from one image took each other's payments

**Found by** an independent tester, in all three SDKs. Two tills had their own senders and order numbers, and began from one unused wallet: an image in which `create` had run, or a mark at one path with one home.
The second till's `cancel` said paid, with the first's transaction, and its `pay` said that the key was reused.

**Cause.** Both have one identity. Since [2201](2201-bug-in-a-restored-wallet-another-sender-paid-again.md), a copy took every sender's transaction with that identity for its own.

**Fix.** A copy that begins its search with no attempt in it writes the file `unused`. Where that file is, a found transaction counts only for its own sender (rule 10 of [the specification](../docs/spec/wallet.md)).

| option | why not |
|---|---|
| Look for attempts at each call, with no file | The till's first payment would end the rule. |
| Save only the caller's sender's finds | The copy is whole for all senders, so another would pay its own key again. A later search would also take the other till's payments. |
| Take only senders that the directory has seen | A used wallet would miss a rotated key. |
| Give an error for another sender's find | It is never wrong, but a till could not use a key that any other till had used. |

**Tests.** `tills_from_one_image_keep_their_own_payments`, in all three SDKs. The test of 2201 now makes one payment before its backup. Its old case, an unused backup, has the same files and log as a second till and expects the opposite, so it is now an expected failure.

**Cost.** That part of 2201 is open again: `known_issue_an_unused_backup_misses_another_senders_payments`. The file stays, so this holds at that wallet's later restores too.
Tills with one sender, tills from a used wallet, and a till that kept the original and searches later still look like one restored wallet (`known_issue_tills_from_a_used_wallet_take_each_others_payments` plays the second).
