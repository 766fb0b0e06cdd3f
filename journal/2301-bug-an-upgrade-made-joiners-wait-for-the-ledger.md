# 2301. Bug: an upgrade made joiners wait for a dead ledger

**Found by** an independent tester. It is a hole in [2141](2141-bug-a-change-went-to-joiners-that-waited-for-the-ledger.md).

**Seen.** One plan raised the protocol and replaced three members of four, while the ledger was down. Every check passed, and then nothing was confirmed until the ledger was back.

**Cause.** A joiner passes the check if it has the ledger's answer from standby, or its nonce in the plan. Either informs its first replica (R19). But it executed `next_binary` before it had one, and handed on only whether it was informed already.

**Fix.** Just before that, the process counts itself informed if its nonce is in the closing block, or the ledger's answer shows nothing beyond that block, to which the next binary must catch up anyway.
An answer from a later epoch does not count, as its header would be lost. That epoch's committee has worked, so peers or the ledger inform the member. No format between releases changes.

**Tests.** `joiners_that_heard_from_the_ledger_in_standby_stay_informed_in_their_next_binary` and `joiners_that_accepted_the_plan_stay_informed_in_their_next_binary`.

**Cost.** None known.
