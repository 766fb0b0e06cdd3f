# 185. A wiped member waited for a batch that it did not need

**How it showed.** A wiped member stayed at height 0 for as long as the ledger was down, or for ever if the ledger had lost one old batch. Its
peers held all that it needed.

**Cause.** The search for a start (R4) bisects, so some probes lie below the start. Peers may have pruned those, and the search waited for each without limit.

**Fix.** A probe that does not come in time is passed over, and the search goes on above it. A start is still proved by its own checkpoint, so no choice
of answers makes it too late. The search now ends at the latest start, and not within a sixteenth of it, as an earlier one may be a batch that only a
Byzantine peer still has.

**Tests.** `a_wiped_member_starts_while_the_ledger_is_down` in the simulator, and `crates/chain/tests/search.rs`, which withholds every subset of the first ten probes.

**Cost.** About four more probes in each search, and 2.5 s or more for each probe that nobody has.

**What failed.** A fixed wait never found a start on a link whose answers took longer, so the wait grows
(`a_member_on_a_slow_link_finds_its_start`). One late answer made the first version ask for one batch over and over (`a_search_ends_though_one_answer_was_late`).
