# 1893. Bug: one sender hid a snapshot from another

**Found by** an independent tester. Two senders shared a wallet that was rolled back. Once the first had paid as often as the second had before, the second paid its lost keys again.

**Cause.** The directory has one `tally`, but the machine had a note for each sender. The first grew `tally` back to the length of the second's note.

**Fix.** One note for each wallet.

**Tests.** `one_senders_payments_hide_nothing_from_another`, in all three SDKs.

**Cost.** Two copies of one wallet on one machine now send each other searching, even with different senders. The guide already says to use only one.
