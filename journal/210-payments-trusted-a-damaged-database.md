# Payments trusted a damaged database, or never started again

**How it showed.** With one block of its journal zeroed, payments showed balances of 22 or 23 where 15 was right, and said that it
was in sync. After a torn commit, or a kill during its first start, every start failed with "is another copy using it?".

**Cause.** Fjall cuts a journal short at the first bad entry, silently, and flushes each keyspace on its own. The balances had been
flushed and the cursor had not, so the cursor went back alone. Every error at opening was fatal.

**Fix.** Every commit replaces a numbered marker in each keyspace, so a keyspace that has lost any run of commits has an old marker, or
two. A start checks the markers, the manifests' checksums, which fjall writes and never verifies, and all balances against the state
hash. On damage it moves the database to `damaged/` and executes the log again. A bad block that is met later leaves a report, and the
process starts itself afresh. Three starts in a row that die while opening count as damage, as fjall has assertions on what it reads.
The machine's own errors, such as a full disk, set nothing aside.

**Rejected.** A copy of the cursor in each keyspace misses a hole in an older journal. The audit alone misses lost receipts.

**Cost.** A start reads every balance: between 2 and 3 s for two million, in a development build on a busy machine. A commit has eight more small
items. The database moved to `database-v2/`, and a directory of version 1 is refused, untouched. The check of manifests depends on
fjall's file layout.

**Tests.** `examples/payments/src/payments/tests/damage.rs`. Once, 300 random bit flips and removed files gave no wrong state.
