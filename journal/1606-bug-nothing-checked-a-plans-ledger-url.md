# 1606. Bug: nothing checked a plan's URL for the ledger

**Found by** an independent tester.

**Seen.** A plan with a mistyped `--ledger-url` was carried out. Settlement stopped as the members restarted.

**Cause.** Nobody called that URL before a member's next start.

**Fix.** If a plan changes the URL, `epoch sign` and `epoch submit` ask for the ledger's status there, and verify its newest round. So such a plan gets no approvals, whoever submits it.
An operator whose member has its own `ledger_url` skips the call, as that machine may have no route to the public address.
An independent tester then got a follower's address past it, as that serves the same status. With the stand-in, the check now also sends an empty post, which a follower refuses as `read_only`.

**Test.** `a_plan_with_a_ledger_url_at_which_nothing_answers_is_refused` was the known issue. It now also carries out a plan with a URL that works.

**Cost.** The new address must work before the plan is signed. A contract's rounds are not signed, so on Ethereum another network's follower would pass.
