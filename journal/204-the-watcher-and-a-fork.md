# The watcher told the loser of a fork `consistent`, and missed a fork between its sources

**How it showed.** A watcher followed one side of a real fork, and the ledger settled the other. After its own alarm it answered 200 to the merchant
who had lost. In another run it polled two stalled honest members that showed two headers for one height, and raised no alarm.

**Cause.** It compared everything with its own chain, and with nothing else.

**Fix.** After an alarm, or a round that rules out its chain, a pre-confirmation that fits the chain is compared with the ledger's settled header too. It is `consistent`
only if it has settled, comes back as evidence if the ledger contradicts it, and otherwise gets `fork`. A header that the chain does not
reach is compared with each source's newest, and with what is held.

**Tests.** `after_an_alarm_only_what_the_ledger_has_settled_is_consistent`, `two_members_are_compared_though_neither_serves_its_batches`,
and `a_merchant_is_compared_with_a_member_that_is_ahead_of_the_chain`.

**Cost.** After an alarm, each such answer takes two calls to the ledger.
