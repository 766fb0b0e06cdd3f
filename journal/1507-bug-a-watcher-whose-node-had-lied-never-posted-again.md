# 1507. Bug: a watcher whose node had lied never posted again

**Found by** a review.

**Seen.** A false round raised `ledger_inbox`. The watcher then posted, served and archived nothing, although its node was honest again.

**Cause.** Alarms last until an operator clears them. That is right for a signed round. On Ethereum the proof is only the node's word.

**Fix.** A watcher or follower withdraws such an alarm once its node has another round of that number, or is current and has none, and its newest round does not rule out the log. The files move to `alarms/withdrawn`.
The tasks that read rounds then begin again, as they may hold a false one, and so they also check the true ones. If the log is really at fault, that raises the alarm again.

**Test.** `a_watcher_whose_node_has_lied_posts_and_proves_again_once_its_node_is_honest`.

**Cost.** A lie that ends between two scrapes leaves only its log lines, its files and the counter `conflicts`.
