# 1804. Bug: a move together with the upgrade gave up a last copy

**Found by** a review, in [1566](1566-bug-a-copy-with-zeros-replaced-a-last-copy.md). A copy with zeros in an old file took the place of the only intact one.

**Cause.** Version 0.2.0 wrote no `pairing`, so the first start could not tell a copy, and did not read all of it.

**Fix.** Set-up made its files before the first round closed, and any copy that matters was born after that. A start without `pairing` skips the full read only if `batches/` and the own files of both directories are that old (G23a).
To read everything at every upgrade was rejected, as forcing would stop for that long.

**Tests.** `a_move_together_with_the_upgrade_takes_a_copy_with_zeros`. `an_upgrade_in_the_directories_of_set_up_does_not_read_everything` guards the other side.

**Cost.** A ledger that was ever moved or restored, or whose file system has no times of birth, reads one store at its upgrade.
