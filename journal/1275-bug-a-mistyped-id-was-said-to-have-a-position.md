# 1275. Bug: a mistyped id was said to have a position

**Found by** an independent tester.

**Seen.** A member said `already_sequenced` of an id that never existed.

**Cause.** The index has only a part of each id. A look-up makes up for that by reading the entry, but answered for a pruned batch without it.

**Fix.** The answer is `pruned`, at members and followers. A submission still gets `already_sequenced`, as the member has computed its id.

**Tests.** The gateway's test of pruned batches in `read.rs` now looks up a mistyped id too.

**Cost.** A look-up of a true id no longer says that it has a position once its batch is pruned.
