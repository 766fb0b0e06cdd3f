# 1848. A follower called bulk submission an unknown path

**Found by** an independent tester. `POST /v1/submissions` got `unknown_path`, whose advice is never to retry.

**Cause.** Only `/v1/transactions` had a route. **Fix.** Both say `read_only`.

**Test.** `it_serves_its_log_again_after_a_restart_and_takes_no_transactions`. **Cost.** Nothing.
