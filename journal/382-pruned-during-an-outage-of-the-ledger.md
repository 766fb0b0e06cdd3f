# Payments said `pruned` during a long outage of the ledger, and a forced order never reached the till

**How it showed.** Independent testers found both. The first is what [297](297-payments-said-pruned-too-soon.md) left: a forced transaction whose round is absorbed an hour after its expiry was `pruned` until it was executed.
In the second, while the committee was silent, the wallet's `force`, `pay` and `resume` all returned the ledger's receipt, which the till does not take.

**Causes.** Results were dropped by log time, which goes on while the ledger is down. And the wallet only forced again, to which the ledger answers with the same receipt.

**Fixes.** Whatever is forced after a round closes expires later than that, and each batch's checkpoint has the close of the last absorbed round. Applications now get it as `Batch::complete_before_ms`.
Payments drops results by that, and stores it with each commit. So `pruned` means that the transaction will not be executed from then on.
The wallet's new `finalProof` turns a receipt into the ledger's final proof, and `pay` and `resume` use it.

**Tests.** `no_result_counts_as_dropped_until_the_log_has_absorbed_a_round_an_hour_past_its_expiry`, which fails if log time is used, and "an order that is forced past a silent committee reaches the till", which failed before.
The two tests of 297 keep their assertions, and now set the new bound as they set log time.

**Cost.** Results are kept for a round longer, and for as long as the ledger is down. `pay` and `resume` of a forced payment wait for its round. `application` imports `chain`.
A database of an earlier build starts from its log time, as it may have dropped results by that.
