# A burst of early rounds stalled a healthy committee

**How it showed.** An independent tester found it in the fix of [260](260-a-full-inbox-closes-early.md). A stranger forced one largest transaction from each of 1,500 addresses, which closed 16 rounds.
Seven members had links of 100 Mbit/s, and the ledger one of 250. For 45 s a light client's median was up to 9 s, and members refused it as `stalled`.

**Cause.** Each member downloads rounds at its own pace, and a leader absorbed one as soon as it alone had it. Voters then fetched the same 6 MiB from peers, and every later block waited.
Members that had the round complained of leaders that did not. And a witness that was two rounds behind read a whole inbox again, only to compare its header.

**Fix.** L9. Members say which rounds they hold. A leader absorbs a round of over 256 KiB once every working peer has it, or after 15 s, and it is due only after 30 s. The ledger's rules are unchanged, so
what 260 won stays. A witness remembers the digests of the last 32 rounds that the ledger has sent it.

The same run, on one machine with real processes, in windows of 5 s:

| | worst median | longest | not confirmed |
|---|---|---|---|
| before | 7.6 s | never | 254 of 1,147 |
| after | 62 ms | 295 ms | none |

**Not chosen.** Pacing early rounds at the ledger would turn honest senders away while the committee works. Waiting only for a quorum would leave the slowest third behind, with their clients.

**Cost.** One new message between members, which is sent only while a large round waits. One member that is Byzantine, or works but cannot reach the ledger, puts off each large round's absorption by 15 s, and
with it the end of `segment_full`. Forced transactions are final without that.

**What is left.** A Byzantine leader can still propose a large round at once, and honest members that are over 15 s behind a leader still fetch from peers.

**The audit.** It took every round for a scheduled one, so with early rounds `settles_in_time` and `posted_settles` would have reported false violations. They now pass over a round that is full and settles nothing new.
`inbox_full` may now also be explained by the early rounds just before the open one. A run with no full round is judged as before. An independent review found that
this missed late settlement while every round was full, so a round also counts once a round's time has passed since the last that did.

**Tests.** `a_large_round_is_proposed_once_every_working_peer_holds_it_or_after_a_bounded_wait`, `a_large_round_is_announced_and_is_due_only_well_after_a_leaders_wait`,
and `a_witness_that_is_rounds_behind_does_not_read_again_a_round_that_it_was_sent`.
