# 1988. Bug: a repaired header diverged from its intact copy

**Found by** an independent tester.

**How it showed.** A restore repaired a header from an archive. When an old copy later replaced one directory, the start said that the two had diverged.

**Cause.** A header that comes without its batch is stored with a bound on its expiries, in place of the exact one. The two copies were compared byte by byte.

**Fix.** Only the headers are compared, as either bound holds. That also covers headers whose batches a restore skips. It costs nothing.

**Test.** `copies_of_a_header_may_differ_only_in_their_bound_on_expiries`.
