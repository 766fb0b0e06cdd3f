# Races in the tests on Ethereum

## The problem

CI failed in the test of a member whose node lies, which had passed three times before. It waited in vain for a client to refuse that member's false round.

## The cause

The test settled a payment, killed the watcher, and showed the member a chain with a false round 1. A member compares only the last round of its log with its node.
Usually the log was at round 2 or later, so the false chain only seemed to be behind, and the member passed its round on to clients. In CI the log stopped at round 1.
The member found the lie at once, and never showed the false round. So the product was right, and the test had a precondition that it did not wait for.

Killing the watcher first and closing exactly one round gave the same two messages as in CI. The test now waits for round 2.
Two earlier attempts to reproduce it waited for the watcher's first post. We had guessed that this closes round 1, but it can come before the round is due.

## Looking for others

We read each test, and asked at each step what a delay would do. We also ran up to twelve clusters at once on four cores, beside builds.
In about half of the runs, a script kept pausing a random process for up to 8 s: a member, the watcher, anvil or the test itself.

| finding | how we knew | fix |
|---|---|---|
| A follower that is 2.5 s behind says `catching_up`, and the test of commands asked only once. | It failed once, under load. No other test failed in the first 200 runs. | The test asks again after just that refusal, unless the command has `--wait`. |
| The test of restores wiped the ledger just after it had closed two rounds in 60 ms. The restored ledger then waited for the first. By our reading nobody had it, and a client had shown the second. | It failed once, later. We have not reproduced it. | The test waits until members have the round. G22f names this case. |
| `status --wait` gave up on that refusal, and on `stalled`. | By reading, after that failure. A new step of a test fails without the fix. | It waits. |
| While anvil 1.7.1 mines, it shows the new state under the last block's hash. | We polled a nonce by block hash, with blocks of 20 ms. 128 of 1,251 hashes gave two answers. | Closing a round goes on after `NotDue`. The test that counts a sender's transactions mines between calls. |
| The test of reorganisations missed the undoing if the sender was quick, and would then wait for ever. It also reorganised while anvil mined, which [has lost a finalized event once](1061-an-outside-check-of-archives-and-ethereum.md). | By reading | It makes the blocks itself, and asserts the undoing. |
| The S3 server's eight ports were free for seconds before it bound them. | By reading. It passed 21 of 21 runs. | They stay reserved. |
| Three calls were made once, to a ledger that might still be starting, a member that might lag, and a committee that might be stalled. | By reading | Each waits for its precondition. |

The pauses found nothing. The races need a delay at one exact step, so reading found more than repetition did.
A high `-j` finds nothing either, as the tests queue for one core a member. We switched that off for these runs.
