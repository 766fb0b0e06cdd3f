# 1406. Bug: after a minute of `pay`, a wallet could not force

**Found by** an independent tester, who followed the guide with a silent committee. Two calls of `pay` used up the attempt's life, and `force` then got `expired` for as long as the silence lasted.

**Cause.** An expired transaction cannot be forced. Nor can it be proved dead while the committee is silent, as that may have certified it. So no second attempt may be signed.

**Fix.** `pay` also forces its attempt, once members have left it unconfirmed for half of the call's time (3 to 15 s), or half of its remaining life. These are the same bytes, so they have one position. It does not once members have refused it for good, as for a bad token.

**Tests.** `a_wallet_gets_past_a_silent_committee_even_once_its_attempt_has_expired`, and one each in Python and TypeScript.

**Cost.** During an outage of over 15 s, wallets load the ledger's inbox, and more payments end with a forced proof, whose position is a bound. `cancel` then finds paid what would have died. On Ethereum, a Rust wallet whose node has an account pays gas.

**Rejected.** A longer life only moves the limit, and makes `cancel` slower.

**What remains.** If no call waits that long while the attempt lives, as after a crash, the key is stuck until the committee returns. The ledger could force whatever it cannot yet prove dead, but the contract cannot be changed, and members rely on rule G8 to forget ids. We did not try that.
`known_issue_a_wallet_cannot_force_an_attempt_that_expired_while_it_was_down` shows it.
