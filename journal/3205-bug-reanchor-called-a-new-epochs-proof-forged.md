# 3205. Bug: `reanchor` called a true proof of a new epoch forged

**Found by** an independent tester.

**How it showed.** For up to an hour after a change of committee, a TypeScript `Ledger` answered `undefined` for every true proof of the new epoch.

**Cause.** It went by closing proofs that were up to an hour old, and turned every error into "not proved", also the one that asks for closing proofs. Rust and Python refreshed first, but had the same fault if the committee changed during the call.

**Fix.** All three first check that the ledger's round covers the header. If it does, the header is true, so an unknown epoch makes them ask the ledger for closing proofs, and fail if those do not come. A forged epoch never gets that far.
TypeScript also refreshes unless it has within a second.

The tester also saw that in Python and TypeScript one file that does not decode failed the whole list. It is now not proved, like any other damaged file, and the others are.

**Cost.** None.

**Tests.** "re-anchors proofs of the new epoch" in `retired-keys.test.js`, and the end of `test_retired_keys.py`.
