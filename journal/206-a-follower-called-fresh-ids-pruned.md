# A follower said `pruned` of fresh ids

**How it showed.** After it had pruned and restarted, a follower answered `pruned` for ids that were 150 ms old.

**Cause.** It took any id that expired within one lifetime of its oldest batch to be possibly older than its log.

**Fix.** That batch's checkpoint has the latest expiry in all earlier batches, and the follower goes by that, as a member does (R4).

**Test.** `a_fresh_id_is_not_called_pruned_if_every_earlier_id_has_expired`.

**Cost.** With `--skip-history`, `not_found` now trusts the committee for that number. If the oldest batch is damaged, the next one's serves, which errs toward `pruned`.
