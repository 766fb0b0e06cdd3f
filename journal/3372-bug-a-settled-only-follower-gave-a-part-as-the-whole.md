# 3372. Bug: A settled-only follower gave a part as the whole

**Found by** an independent tester. While the members were cut off from the ledger, `reconcile` with no `--until` reported 3 of 10 confirmed payments, and exited with 0. Its first source was down, and its second was a `--settled-only` follower.

**Cause.** [The earlier fix](3356-bug-a-search-gave-a-part-as-the-whole.md) made an exception: such a follower ended an open span at the settled height. A client cannot tell which kind of follower has answered.

**Fix.** The exception is gone, with the follower's questions to the ledger. Every follower says `catching_up` until its log reaches the end of the span, or the time of the request. That protects all three SDKs and the HTTP API.

**Test.** `a_follower_of_the_settled_log_answers_up_to_the_present_only_once_that_has_settled`. It replaces a test that expected the exception.

**Cost.** A search of a settled-only follower needs an end that has settled, and the refusal says so.

**Left.** "The time of the request" is by the follower's clock. One whose clock is slow may lack that much of the newest log.
