# 353: Full rounds excused too much in the audit

**How it showed.** A review of the changed tests found that any full round that settled nothing counted as early. So a ledger that kept its rounds full never had to settle, and could say `inbox_full` after a
scheduled round had renewed the shares. No run had early rounds at all, as a recorder forces from one address. And the check of promises saw a stopping ledger's `shutting_down` called false.

**Fix.** `check/intervals.rs` holds all that the audit infers about rounds (G10).

- `posted_settles` and `settles_in_time` pass over full rounds only until a scheduled one is due. An outage of the ledger puts that off until a round after its end. With `--ignore-speed` a scheduled round may be a round's time late.
- `inbox_full` is excused by the round before the call only if that can have been early. One that closes a round's time after the last, with no other soon after it, cannot.
- `p8_two_rounds` does not count an early round that closes within 100 ms of the receipt, by which the clocks may differ. It counts all others, and its limit in time is unchanged.
- `shutting_down` is true if that process had been asked to stop, or ends by itself within 3 s. It used to need an outage, though a ledger is ready until it finds its copies old. And any exit in that outage would do, however late.

**Test.** `test.sh` has a run in which six addresses force into rounds of one slot, and the committee is silent for six seconds. Three mutations falsify it, and a new one of the other run has the ledger stop a minute after it said so.
Unit tests hold the rules to made-up times.

**Cost.** `test.sh` takes 20 s more.

**What is left.** No signed field says that a round is early. Among full rounds that follow each other closely the audit cannot tell which was scheduled, and gives the ledger the benefit of that doubt.
