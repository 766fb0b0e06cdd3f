# 1894. Bug: the second sender of a restored wallet searched too little

**Found by** an independent tester. Once one sender had caught up and paid, another paid again the keys that it had paid more than five minutes before.

**Cause.** The search began from the newest proved payment of any sender, even one made after the restore.

**Fix.** It begins from the searching sender's own.

**Tests.** `one_senders_payments_hide_nothing_from_another`, in all three SDKs.

**Cost.** A sender that has no payment in a copy reads the log from the time when the wallet was made.
