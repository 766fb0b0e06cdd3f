# With terms of one block, an idle committee certified 14 to 21 batches a second

**How it showed.** An independent tester ran four idle members with `term_ms = 0` and delays between them.

**Cause.** A leader that inherits an uncommitted block proposes at once (E5). With such terms that block handed over too, so the next leader inherited it, and so on.

**Fix.** An empty block that only takes over is not the view's last, until the leader has led for `idle_ms` (E2). Voters already allow a term that long.

**Test.** `an_idle_committee_with_terms_of_one_block_stays_idle`.

**Cost.** None. Such a committee makes up to two batches in each `idle_ms`, one that hands over and one that commits it.
