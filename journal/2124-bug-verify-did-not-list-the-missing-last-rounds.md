# 2124. Bug: `archive verify --to` did not list the missing last rounds

**Found by** a tester's lead. The exit code was right, but an operator who repaired all that was listed still had a broken copy.

**Cause.** It looked for those rounds only if it had found no other fault, and then named only the first.

**Fix.** It lists each missing round that the range absorbs.

**Test.** `a_cut_copys_missing_rounds_are_all_listed_beside_any_other_fault`.

**Cost.** Nothing.
