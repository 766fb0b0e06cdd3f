# A slow read ended a resubmission, and the SDK banned honest members

**How it showed.** Of 1,500 transactions that were sent again to an idle member on a busy machine, 382 were answered `already_sequenced`, which the SDKs take as final.
Once, when old transactions were sent again, the Rust SDK also banned three members of four for having "refused for good what others confirmed".

**Causes.** One second was allowed for reading all of a turn's batches, and running out of it counted as having no proof. The bans cannot have come from that, since
`already_sequenced` was exempt. But every other final code counted as a lie, and honest members do differ: one may have forgotten an expired id that another still knows,
or say `expired` just before the transaction is forced. They differ over lifetimes and tokens too. We did not reproduce the bans, and `expired` is the only code that fits them.

**Fix.** A resubmission waits for the disk until 8 s after its arrival, and is then answered `pending`. Every SDK sends it again after that, and none calls it refused, as it would after
`overloaded`. The Rust SDK bans only for a refusal that a confirmation disproves. `expired` is one only while the expiry is over 10 s ahead.

**Tests.** `a_resubmission_gets_its_proof_from_a_slow_disk`, `a_resubmission_that_the_disk_never_answers_may_be_sent_again` and
`a_confirmation_does_not_contradict_what_an_honest_member_may_say`. The test of avoiding a member that falsely says `expired` used a transaction that had expired years before, and now uses a live one.

**Cost.** A Byzantine member can refuse with those codes and not be banned, which costs a round trip. It could already do that with `already_sequenced`.

**What failed.** At first the SDK held nothing at all against such a member, and `an_attacker_is_avoided_even_when_the_caller_asks_for_it` was given live transactions so that
it passed. An independent review called that weaker: a member could refuse for ever, and stay the first choice. The test has its old transactions back, and two more codes. A member
whose final refusal others overrule now keeps its session, and is tried last until it has confirmed a probe.
