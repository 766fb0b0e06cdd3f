# 277. Open: withholding early shares after a start

**How it showed.** The review of storage found that two old disks in turn contradict an early certificate, and [our first attempt](275-two-old-disks-in-turn.md) failed. An independent checker then modelled the run.
It found that a member can withhold only its *early* share, which no rule for liveness reads. It also found two more runs: with forgotten timeouts, and with forgotten order votes, which reach final certificates.

**What we built.** Each start has a random nonce, which is in its requests for reports. Leaders add such nonces to the blocks that they propose anyway.

| rule | the run that it prevented, and that came back without it |
|---|---|
| A member that has answered a joiner gives an early share only for a block that follows that nonce. | Forgotten early shares |
| A member that starts gives no early share up to the view in which its own nonce commits, unless the network has no QC yet. | Forgotten timeouts |
| A member that answers a joiner drops that peer's earlier order votes and relayed commits. | Forgotten order votes |

With the nonce alone, a member that joined every 50 ms stopped early certificates, and `a_member_that_keeps_joining_deposes_no_leader` failed. So the joiner could also end the wait, by a new message that names
the highest vote of its quorum, or by an order vote. The latter is sound only after a single start: a member can share, go back, time out, go back again, and then order-vote.

The checker's second rule was that a joiner gives up its view. We did not build that: every network would lose its first view, and f+1 restarts in a term would replace an honest leader.

**Why it is not in.**

- `a_distant_member_that_attackers_hide_makes_the_deadline_grow` failed: 20 leaders were deposed, and it allows 19. The second rule withholds some early shares there, and the seed then plays differently.
  That is probably chance: of 60 seeds, 11 failed with the rules and 14 without. But we do not change a test to let a fix in. The simulator's other tests passed, and so did 6,300 seeds of its campaign.
- It does not make old disks in turn safe. We played two runs that remain. Two members forget timeouts, commit a block that the TC drops, and go back again, after which two final certificates conflict.
  And before a network's first QC, forgotten timeouts still contradict an early certificate. We argued two more: forgotten votes with a leader that proposes twice, and, with a Byzantine member among seven, a relayed commit (V9).

**What it would cost.** After a power cut of all, or a restart with f down, clients would get final certificates for up to a term. One Byzantine member could bring that about at will, by telling each member another nonce.

**Tests.** The three known issues in `crates/protocol/tests/old_disks.rs`, one for each run of the table.
