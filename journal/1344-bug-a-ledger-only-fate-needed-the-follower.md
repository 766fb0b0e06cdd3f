# 1344. Bug: a ledger-only transaction's fate needed the follower

**Seen.** An independent tester stopped the follower of a network on Ethereum. Python and TypeScript could not call a ledger-only transaction dead, though the command line could.

**Cause.** Both looked every transaction up at the follower first.

**Fix.** For a ledger-only one they ask the contract first, and need the follower only for the proof of one that was forced.

**Cost.** Each such `fate` asks the node for the slot, also before the expiry.

**Test.** "a ledger-only transaction that was not forced has a fate with no follower", in both SDKs.
