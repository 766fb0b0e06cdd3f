# 2192. Bug: on Ethereum, forcing again gave a void slot or `expired`

**Found by** an independent tester. After its expiry, a settled payment that had been forced before got its void slot, and one that was confirmed but not settled got `expired`.

**Cause.** The client looked only for a settlement proof, and only if the contract refused.

**Fix.** It looks for one whenever the transaction had expired. Before it passes on `expired` it asks the members, and says `already_sequenced` if they prove a position.

**Test.** `forcing_after_the_expiry_gives_no_void_slot_and_calls_nothing_confirmed_expired`.

**Cost.** A true `expired` waits for a look-up at the members. Members forget an id some time after its expiry, and the contract's `expired` then stands until it settles.

**Left.** The tester's script wants the confirmed case to exit with 0. It exits with 4, as nothing was forced and no settlement proof exists yet.
