# 3525. Bug: forcing called a paid order oversized

**Seen.** An independent tester raised the greatest payload while the watcher was down, and paid an order of the new size. `pay --force` of it gave up at once with `oversized`, whose advice is never to retry.

**Cause.** The contract keeps an epoch's limits until the closing header is posted. Its refusal was passed on as final.

**Fix.** If the newest committee allows the payload, and is not the first, the client says `catching_up`. A wallet then goes on until its deadline. `lifetime_too_long` needs no such rule, as a wallet already tries again after it.

**Cost.** One request for closing proofs after such a refusal.

**Test.** `a_payload_that_only_the_next_epoch_allows_may_be_forced_again`.
