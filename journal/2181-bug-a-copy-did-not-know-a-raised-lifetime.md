# 2181. Bug: a copy did not know a raised lifetime

**Found by** an independent tester. A plan raised the greatest lifetime after a backup. The restored wallet called a payment cancelled that was still in flight and then settled, in Rust and TypeScript.

**Cause.** The search took the limit from the closing proofs in the backup.

**Fix.** That of [2180](2180-bug-a-slow-clock-ended-a-copys-search-early.md). To verify the members' newest header, the wallet must learn its epoch, and it reads the limit only then.

**Test.** The same. In Python and TypeScript it shows this bug only under `sdk/test-on.sh changed`.

**Cost.** None beyond that entry's.
