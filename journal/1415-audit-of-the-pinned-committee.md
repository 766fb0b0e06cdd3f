# 1415. An audit of the pinned committee

A successor keeps the network's id and the ledger's key or contract. Its members and addresses may change, and its limits may rise. We listed each use of the pinned file, or of a "newest" one that nothing had refreshed.

| use | needs | verdict |
|---|---|---|
| Signing's network, `require_network`, rounds, forced receipts, forced proofs, the choice of ledger, the contract, a runner's genesis | What never changes | Right |
| Asking for closing proofs, the first members and the first address of the ledger | A place to start | Right |
| Pre-confirmations, settlement proofs, feeds, evidence | Their own epoch | Right, but `evidence` went on after a failed fetch ([1416](1416-audit-of-denials.md)), and one stale server ended it ([1404](1404-bug-one-server-that-was-behind-made-a-true-proof-false.md)) |
| The size of a signed transaction: wallets, `fate`, `--again`, absence proofs, the merchant's check, the Rust submitter | Nothing | [Wrong](1400-bug-a-raised-limit-made-true-payments-look-damaged.md). Rust and Python also left such a transaction out of its own pre-confirmation. |
| Signing by the command line and wallets | Today's limits | Wrong for the size, and for the command's `--lifetime`. They now ask before they refuse. |
| Default lifetimes, a stream's room for its predecessor, `sign`, a wallet's or stream's chosen lifetime | A limit that is allowed | Safe, as limits never fall. To use a raised one, refresh first. |
| Forcing on Ethereum | Today's lifetime | Wrong. It now reads the contract's. |
| A wallet's saved proofs | Their own epoch | Wrong [for later ones](1401-bug-a-restarted-wallet-forgot-what-it-had-paid.md) and [for earlier ones](1414-bug-a-newer-committee-file-made-a-wallet-forget.md) |
| Receipts | Nothing | [Wrong](1403-bug-a-receipt-of-a-later-epoch-did-not-verify.md) |
| The guides | Closing proofs | Three programs in TypeScript's and one in Rust's verified by the first file, and failed after any change. Corrected. |
| The examples | Closing proofs | Payments and the market maker go through a client. The till blamed a proof whose epoch it could not learn, and now asks to see it again. |

## Keeping it so

Every test of an SDK began in epoch 1, on the stand-in. `sdk/test-on.sh` now runs those that use a network twice more: with all members replaced and both limits raised, and on Ethereum. Clients get only the first file.
Tests that force, and the guides' programs, are skipped on Ethereum. In Rust it runs the wallet's tests, whose rig replaces members but raises no limit. Rust's other tests use scripted servers.
