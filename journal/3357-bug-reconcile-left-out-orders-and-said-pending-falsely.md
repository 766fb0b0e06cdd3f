# 3357. Bug: `reconcile` left out orders, and said `pending` falsely

**Found by** an independent tester.

| it showed as | cause | fix |
|---|---|---|
| A clean report of a directory with an unpaid order | Only proofs and transactions were read, and an unpaid order has neither. | Each order has a line: that of the attempt with a position, or else `unknown`. The file of `submit --lines` is read too. |
| `pending` for a settled payment, while the ledger was down | `Client::inclusion` falls back on a member. | The ledger must answer. If it has forgotten the id, it is asked by position. |
| `pending` at a forced slot, and then settled elsewhere | A slot is only an upper bound. | It has no position, unless it is ledger-only. |

Two more were found by reading, and have no test. A forced receipt whose id the ledger had forgotten stayed `pending` for ever, and is now looked up by its slot. A resumed run could lose a payload that its search had found.

**Tests.** `every_order_and_every_saved_line_is_in_the_report` and `pending_is_said_only_of_what_has_not_settled_and_with_no_position_that_may_change`.

**Cost.** An order with no proof takes a look-up for each attempt that can have been sent. A lapsed order stays `unknown`, as proving an attempt dead needs the key. Without the ledger there is no report.
