# A wiped member had no round for its feed

**How it showed.** An independent tester split a committee for 14 rounds, killed the ledger, healed the split and wiped one member. It said ready, but readers refused its feed, which had no round.

**Cause.** A witness kept a peer's round only if it was the one that its log had absorbed, or the next. Peers offer only their newest, which was six further on.

**Fix.** It also keeps a later round that does not rule out its log, once f+1 peers offer that same one. One peer is not enough: a Byzantine one could hand over a round of an abandoned copy, which the
witness would then show to the true ledger (G22c). Of f+1, an honest one shows it anyway. A follower with fewer sources needs them all, and can show the ledger no more than any stranger can.

**Not chosen.** Peers could offer the absorbed round, but they keep only the newest, and a wiped peer has no other.

**Test.** `a_witness_takes_a_round_far_ahead_of_its_log_from_f_plus_one_peers`, which failed before.

**Cost.** It asks one peer every 250 ms, so this takes about 3 s with 31 members. If no f+1 peers have the same newest round, it still waits for the ledger.
