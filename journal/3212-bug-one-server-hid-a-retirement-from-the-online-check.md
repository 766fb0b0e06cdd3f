# 3212. Bug: one server hid a retirement from the online check

**Found by** an independent tester, in the fix of [3204](3204-bug-the-online-check-took-a-retired-keys-forgery.md).

**How it showed.** A merchant who reached every member was told that a retired key's forgery was paid. Its ledger's URL led to a follower that was cut off, or to the ledger's old host.

**Cause.** The check asked members for closing proofs only if the ledger's URL did not answer, and "there are none" is an answer. Nothing signed or recent backs it.

**Fix.** In all three SDKs it asks the ledger, and then the members of the newest committee that it knows, until a quorum has answered. If they show a later committee, it asks that one too.
It does not wait for all members, as one silent member would then delay checks. It asks the ledger first, as that may show that the pinned members are gone.

**Cost.** A till that checks the ledger's proofs calls each member at most once a second, which adds one round trip to that check. Without a quorum, a check waits for 3 s once a minute and then goes on, as forcing must work without the committee.
During that minute it has only the word of the ledger's URL.

**Tests.** `the_members_show_a_retirement_that_the_ledgers_url_does_not`, `a_silent_member_delays_no_check_and_a_silent_committee_only_the_first`, `test_retired_keys.py` and `retired-keys.test.js`.
