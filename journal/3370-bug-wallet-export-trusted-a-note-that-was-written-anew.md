# 3370. Bug: `wallet export` trusted a note that was written anew

**Found by** an independent tester. A wallet's volume was rolled back, its note was lost with its container, and it paid once more. The export then called a paid key `unpaid`.

**Cause.** [The earlier fix](3352-bug-wallet-export-called-paid-keys-unpaid.md) compared only lengths, and an old wallet writes a missing note anew, as long as the tally.

**Fix.** A note is evidence only if it has seen every sending: it must have been born before every saved attempt. A wallet makes its note when it is created, and otherwise only after it has saved an attempt, so this also covers a snapshot of an empty wallet.

| option | verdict |
|---|---|
| Always require `--newest` | It would delete all guessing, but everyone would pass the flag, and a healthy wallet's documented export would fail. |
| Compare the note's birth with the tally's | The note is always born a little later, so this needs a margin. |
| **Compare it with the first attempt's** | Chosen. |

**Test.** `export_knows_a_directory_that_is_where_it_was_made`. Its wallet now has a note that is older than its attempts, as a real one has.

**Cost.** A wallet needs `--newest` if it began its note only with a payment, or if its file system keeps no times of birth. A snapshot of the whole machine still passes.
