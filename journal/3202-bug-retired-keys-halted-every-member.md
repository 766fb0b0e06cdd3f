# 3202. Bug: retired keys halted every member for good

**Found by** an independent tester.

**How it showed.** Long after a network had replaced all its keys, a stranger with the old ones offered each member a second closing proof, and a round that settled it, dated 1970. Every member saved the rival, and halted at that and every later start.

**Cause.** An offer's round was checked as a saved proof is: a retired key counts for what it dates early enough. But whoever has that key chooses the date.
The member then took the round for the ledger's word, although it had seen its own closing header settle.

**Fix.** An offer needs a round by the present key ([3201](3201-bug-an-unchecked-signature-passed-for-a-retired-one.md)), at members and followers alike. And a member takes no rival of a closing header that it has seen settle, as followers already did not.

**Cost.** A member on an empty disk that was given both a false closing proof and a false round that settles it no longer halts at a true offer. It reports that the ledger contradicts its log.

**Tests.** `only_the_ledgers_present_key_can_show_a_member_that_its_closing_proof_is_false`, `a_member_that_has_seen_its_closing_header_settle_takes_no_rival`.
