# 3367. A wallet does not refuse a name that it has seen

**The problem.** A caller who makes an order anew, with another deadline, pays again. A review proposed that a wallet refuse a second, different order under a name that it has seen.

| option | verdict |
|---|---|
| Remember names in the wallet | The retries that matter come after a crash or from another server, where nothing is remembered. It would pass its owner's tests, and fail in production. It also refuses what the checkout example documents: after a payment has failed for lack of funds, the same invoice is paid with another deadline. |
| Ask a follower's index before paying | An attempt shows its name only in a salt, hashed with the deadline, and the first deadline is what the caller has lost. Two servers could also both find nothing, and both pay. |
| Leave the deadline out of the salt | An id also covers the expiry, so the two would still be different transactions. Members would have to remember names for ever. |

None was built. Only the log's reader can refuse a second payment for good, which is what [executing each reference once](../docs/integrate/application.md#execute-each-reference-once) does. `known_issue_an_order_that_is_made_anew_is_paid_again` shows what is left.
