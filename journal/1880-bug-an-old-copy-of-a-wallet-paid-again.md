# 1880. Bug: an old copy of a wallet paid a key again

**Found by** a review, in all three SDKs. After a restore, `pay` paid a second time, and `cancel` called a paid key cancelled. The command line has no wallet.

**Cause.** A missing attempt was taken to show that none had been made. [1405](1405-bug-a-wallet-whose-directory-was-missing-paid-again.md) rejected a search of the log, because "a copy looks like a wallet that has been idle". That is false of most copies.

**Fix.** Rules 8 to 10 of [the specification](../docs/spec/wallet.md). The salt comes from the wallet's identity and the key. Only a directory that is seen to be a copy searches, and it signs and cancels nothing meanwhile.
The search is the one that proves a fate, so it reads whole batches and rounds, and no server can hide a payment from it.

| what was restored | what shows it |
|---|---|
| Files, by any tool, on any machine | The inode and time of birth of `tally`. |
| A snapshot of the volume, on the same machine | `tally` is shorter than the machine's note. |
| A wallet that had only its mark, in the same place and with its times | The notes give it its old identity, and then as above. |

| option | why not |
|---|---|
| Search at every start | It reads the whole log since the last payment, and `force` would wait for a silent committee. |
| Search a feed of the wallet's sender, as [1740](1740-a-second-review-of-what-we-called-impossible.md) proposed | Only followers serve that, a default client has none, and one can leave an entry out. |
| Keep each key in the notes, by sender and without an identity | Two wallets of one sender that both have an "order-1" would take each other's payment for their own. |
| The time of the last change, in place of the time of birth | `chown -R`, which some platforms run at every mount, would start a search. |

**Tests.** `an_old_copy_finds_in_the_log_what_it_lacks` plays all three rows on real processes, as do its like in Python and TypeScript.

**Cost.** A fifth sync for each payment: 0.7 ms of 34, in Python against `larkspur dev`. A wallet that was merely moved to another file system also searches once, unless its owner vouches for it: a minute, two rounds and the reading, which came to 66 s there.
Meanwhile it cannot force a new key past a silent committee. The search holds its sender's transactions in memory, and begins anew in a new process.

**Left.** A snapshot of the whole machine, or of the volume on another machine, changes nothing that a wallet can see. Nor does a copy that has only its mark and is put in another place, or one that only 0.2.0 has used. A store of the caller's own, in TypeScript, has no files to go by.
`known_issue_an_old_copy_of_a_wallet_pays_a_key_again` has two directories of which neither shows a sign, and so stays.

**Corrections.** An independent tester broke this fix in eight ways. "Files, by any tool" was false of hard links ([1892](1892-bug-a-backup-of-hard-links-paid-again.md)).
Two senders hid each other's payments ([1893](1893-bug-one-sender-hid-a-snapshot-from-another.md), [1894](1894-bug-a-second-sender-searched-too-little.md)).
The search ended too early, and now takes five minutes instead of one ([1895](1895-bug-a-shorter-lifetime-ended-a-search-early.md)).
Two were regressions ([1891](1891-bug-a-busy-senders-copy-overran-its-deadline.md), [1896](1896-bug-an-unknown-payment-had-no-transaction.md)), and two stay open ([1897](1897-bug-two-copies-that-still-pay-again.md)).
