# 2331. Bug: without the ledger's clock, restarts in a brief jump took log time along

**Found by** an independent tester. 0.2.0 has it too.

**Seen.** On Ethereum, all four members' clocks were a day ahead for 13 to 15 s, and three members were restarted meanwhile, one at a time. Log time jumped by a day. Once the clocks were right, every member said `clock_ahead`. No position was lost.
It also showed with the stand-in down. It did not with the stand-in up, with no restart, or when all restarted together. The runbook said that it took 30 s, or a ledger whose clock was ahead too.

**Cause.** A member that restarts sees no jump. It holds back only if the ledger's clock disputes its own (T5), and Ethereum tells no time. [1618](1618-bug-members-had-no-second-opinion-on-a-jump.md) relied on R19 there, but a member that restarts alone is informed by its peers. So members with unconfirmed clocks add up to a quorum.

**Not fixed, and no fix was built.** The thing to try is to let f+1 confirmed peers, or a log time that is advancing, dispute an unconfirmed clock. That changes who votes after a restart, so it needs the simulator's campaigns and a tester, for which there was no time. The runbook now names the case.

**Test.** `known_issue_without_the_ledgers_clock_restarts_in_a_brief_jump_move_log_time`, in the simulator, with the ledger out of reach. `the_ledgers_clock_keeps_restarts_in_a_brief_jump_from_moving_log_time` is the same with the ledger. It also recovered with no jump, and with no restart.
A first script, with restarts 4 s apart in a jump of 15 s, did not show it. The likely reason is that a member remembers a peer's last confirmed time for 10 s.
