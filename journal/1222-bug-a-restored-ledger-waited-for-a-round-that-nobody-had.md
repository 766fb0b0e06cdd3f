# A restored ledger waited for a round that nobody had

**Found by** the test of restores, once ([1100](1100-races-in-the-tests-on-ethereum.md)).

**How it showed.** The ledger closed two rounds within 60 ms, and lost both directories. It then stayed in `catching_up`. By our reading a client had shown the second round, and no member had the first.

**Cause and fix** are those of [1220](1220-bug-a-restored-ledger-signed-a-served-round-again.md). Rounds are released in order, and a draft holds every unreleased round before its end.
The ledger also keeps the slots of all unreleased rounds for members' backups, where it kept those of two rounds.

**Tests.** `no_answer_holds_a_round_or_a_receipt_before_a_quorum_has_synced_its_draft`, and `an_old_copy_signs_what_had_left_in_the_same_way_though_members_hold_only_drafts`, in its second case. The test of restores no longer waits for members before it wipes the ledger.

**Cost.** In a rush, the ledger holds up to 5 s of forced transactions in memory. Such a catch-up pauses for 2 s before it turns to drafts.
