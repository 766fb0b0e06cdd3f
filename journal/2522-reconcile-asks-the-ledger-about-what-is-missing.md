# 2522. `reconcile` asks the ledger about whatever the index lacks

**Problem.** A payment provider that tried Larkspur could not reconcile a day. And [no small proof](1888-a-complete-feed-of-chosen-senders-is-the-whole-feed.md) shows that a follower's answer is complete.

**Decision.** The index only saves look-ups. What it gives is verified and settled in bulk, with one path for each batch. Each listed transaction that it does not give is asked of the ledger, as `fate` would. So a follower that lies costs time, and can hide only what the list lacks too.

| 100,000 transactions of one sender, one run, on three cores shared with the network | |
|---|---|
| With the index | 8.1 s |
| From the ledger alone, 32 at a time | 14.9 s |

**An id is found by its shape**, 80 hexadecimal digits, and the list is not parsed as CSV. So no separator, quote, title or choice of column can be misread. Every id begins with zeros, which a careless tool drops, so a near miss is an error.
Of 55 variants of one list, 44 gave the same report and 4 had no id and were refused. The other 7 had a word in place of the first id, and showed that such a line passed for a title, unmentioned. Now only line 1 does.

**Every payload in the CSV gets an apostrophe.** Adding it only before `=`, `+`, `-` and `@` stops formulas, but `007` and `1/2` would still change, and a reader could not tell an added one from the payload's own. A position is two columns, as `12:34` is a time to a spreadsheet.

**The file of progress has only what is final.** The search is noted up to the first page that has anything pending, so a resumed run never reports an old `pending`.

`--overwrite` is off because `--out` may be the list itself, named by mistake.

**A stream over HTTP** in TypeScript, which the same provider measured at 31 a second, sent one transaction at a time, as requests overtake each other. But one request keeps its order. So it now has one request of up to 500 in flight.
Three runs of 10,000, signed and verified, gave 3,400, 4,700 and 4,900 a second on those cores. The target was 5,000. Two requests in flight would need the member to hold the later one.
