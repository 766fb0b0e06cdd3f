# 1882. Bug: a runner that saved no digests could miss a fork

**Found by** an independent tester ([1418](1418-two-wrong-answers-that-stay.md)). It takes more than f Byzantine members. If no source served its side any more, the runner waited for ever with the state of the side that had lost.

**Cause.** It cannot tell that from an outage, and it took "cannot tell" for "no fork".

**Fix.** If the ledger's newest round ends at a batch whose digest is missing, and no source has supplied the headers after it for 10 s, the runner stops. The error says that the state cannot be compared, and does not claim a fork.

| option | why not |
|---|---|
| Keep the digests in the cursor | It would grow from 300 bytes by 32 for each unsettled batch, at every commit, and would not help state that is already written. |
| Stop at the first commit that has not saved its digest | The guide allows `None`, so that would stop correct programs on a healthy network. |

Our first version let any update of the feed extend the wait. Rounds are updates too, and so it never stopped. Only a header now wins time back, 100 ms each.

**Tests.** `a_runner_without_digests_misses_a_fork_if_no_source_serves_its_side`, and `a_runner_without_digests_waits_out_an_outage_if_it_can_judge_the_round`.

**Cost.** An application that saves no digests, and restarts while no source has its unsettled batches, may stop and need another start. One that saves them is not affected.
