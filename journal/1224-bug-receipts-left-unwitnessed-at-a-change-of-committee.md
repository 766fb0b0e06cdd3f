# Receipts left unwitnessed at a change of committee

**Found by** an independent tester.

**How it showed.** The ledger died within half a second of taking a closing batch, and came back on old copies. It gave a client's slot to another transaction, though every member was up.

**Cause.** At a change the ledger forgot who was present, and with nobody present it waited for nobody. A member that still called in its old seat counted as the public, and that call was held for a second, twice a receipt's wait.

**Fix.** The new members count as present before they have called, as after a start. A call of the public is held for only 50 ms while something awaits release, and the wait is longer ([1220](1220-bug-a-restored-ledger-signed-a-served-round-again.md)).

**Test.** `after_a_change_of_committee_a_receipt_waits_for_members_that_have_not_called_yet`.

**Cost.** The first receipt or round after a change waits until a quorum has found its new seats, which members look for every 250 ms.
