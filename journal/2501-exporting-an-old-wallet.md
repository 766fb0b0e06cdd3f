# 2501. Exporting an old wallet

**The problem.** An order cannot recognise what an old wallet has paid, as the salts differ. So an upgrade must close each old key first, and a wrong "unpaid" is a second payment.

| option | verdict |
|---|---|
| The new wallets go on reading old directories | It keeps the code and the faults that [2500](2500-a-wallet-with-no-files.md) removes, in three languages. |
| A command that also searches the log for a copy | It keeps the search, with all the cases that it missed. The old release can still do that, before the export. |
| **A command that only reads, and asks the ledger about open attempts** | Chosen. |

**A directory that may be a copy calls no key unpaid or cancelled**, unless the operator passes `--newest`. A warning alone would be lost in a script. The check is the old origin, from inodes, and is only a reason to ask:
a directory of 0.2.0 has none, and a snapshot passes it, which the command also says.
A review found that this missed two signs that the old wallets heeded: a tally behind the machine's note, and an unfinished search. Either now overrides `--newest`, as a restored backup is "the newest" that its owner has.

**What a search has found has no key**, only a digest of one. A copy can hold a dead first attempt, while its search has found the second that the original paid. Reading only the key's own files would call that unpaid.
So the finds are matched to the directory's keys, and to those in `--keys`, and the rest are printed with their senders and payloads.

**Tested** on directories that the Python and TypeScript wallets of both releases wrote, with such a copy from each. Rust's were not written again, as all three were held to one set of vectors.
`--wait` and `--newest` have no gain to measure.
