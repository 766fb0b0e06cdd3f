# 1550. Bug: a clock chose between rival drafts

**Found by** an independent tester. The first correction only read the clock later.

**How it showed.** One member alone holds a draft, and both directories are lost. The old copy goes on without that member, and gives the slot to another transaction. Both directories are lost again, and the first member is among the three that call.
If the ledger's clock had been set back in between, the stale draft won, and the receipt was lost.

**Cause.** Drafts ranked by the wall clock of their start. Nothing else outlasts the loss of both directories, except what members keep.

**Fix.** The first phase of Paxos (G22i). A start proposes a signed number, outbids any that members show, and ranks its drafts by it only once a quorum has synced it. A quorum releases only drafts of that rank.

| option | verdict |
|---|---|
| A counter in the draft alone. | The first start's number reaches only the one member, so the second start picks the same. |
| Break a tie by the number of holders. | A Byzantine holder makes it one against one. |
| No draft until a quorum has the number. | A member that alone is in reach would no longer keep what is released. |
| **A draft before that keeps the rank of the member's last.** | Chosen. With rank 0 it would take the place of one that had been released, and lose to a stale one. |

**Tests.** `after_two_losses_a_clock_that_was_set_back_does_not_let_a_stale_draft_win` and `a_draft_from_before_a_quorum_had_the_starts_number_releases_nothing`.

**Cost.** One or two more round trips and syncs for each member at a start or a change of committee, usually within the wait for witnesses. One more signature in each answer to a member. Members of 0.2.0 are sent no number.
