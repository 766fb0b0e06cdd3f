# 1272. Bug: a Python bookmark failed after a change of committee

**Found by** an independent tester.

**Seen.** The guide's way to resume a feed raised `wrong_epoch` in four starts of five.

**Cause.** The guide verified the bookmark offline, while the client was still asking for closing proofs.

**Fix.** The feeds take the bookmark's bytes, and ask for closing proofs if they need them. The guide does that.

**Rejected.** To make every client wait for the ledger at its start. The ledger may be down.

**Tests.** `test_a_feed_resumes_from_a_bookmark_of_a_later_epoch`.

**Cost.** A program that verifies its bookmark itself has the race until it passes the bytes.
