# 1812. What stays open in the ledger

These are by reasoning. Nothing below was built.

**Forcing waits for settled batches that both directories have lost.** In one run the lost batch holds the transaction that is now forced, and in another it does not. The disks differ only in hashes.
The first run must give no slot (G9), and the second must give one without any member (P8). So no rule on these files keeps both. A file of ids beside `headers` would survive the loss of `batches/` alone. It would cost a sync for each post, and is one more thing that both disks can lose.

**No restore gets past headers or rounds that nobody has.** Where members or a watcher have them, the running ledger takes them and reads on in the archive. `members_bring_what_the_archives_have_lost_and_the_ledger_reads_on_from_there` shows that, and passed with no change.
Two fixes are left to try. A lost round can be computed again from the batch that absorbed it, whose checkpoint has its time and settled height, and checked against the next round.
And a round lists the digests of the headers that it settles, which is all that the tree of headers needs. That takes a new kind of record in `headers`.

**A sender can confirm a wrong clock.** The run note now outlasts a boot, but gives only a lower bound on the time, and the last round did that already. [The two runs](../docs/spec/ledger.md#what-one-clock-cannot-show) stand without a time server.

**`stalled` for an expiry that no second clock confirms** ([1798](1798-leads-left-by-the-later-testers.md)). The code stays, as [1556](1556-bug-expired-was-said-early.md) shows that either other could be false. Its advice was to force the transaction. The advice and the message now say to check its fate.
