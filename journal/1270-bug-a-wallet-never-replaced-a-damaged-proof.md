# 1270. Bug: a wallet never replaced a damaged proof

**Found by** an independent tester.

**Seen.** After one flipped bit in a `.proof` file, `unfinished` was empty. `pay` fetched a good proof and did not keep it, so with the network away, paid became unknown.

**Cause.** A file is written once, and `unfinished` went by names alone.

**Fix.** All three wallets save the next proof as `KEY.N.1.proof`, and so on, and use the first that verifies. `unfinished` verifies the proofs. One that only lacks closing proofs or an Ethereum node still counts as finished, so damage to a header's epoch is not listed.

**Rejected.** To rename a good proof over the bad one. Two callers could then each keep their own, and every `WalletStore` in TypeScript would need a new method.

**Tests.** `a_payment_whose_proof_is_damaged_is_listed_and_kept_again` in Rust and Python, and "and kept again after its proof is damaged" in TypeScript.

**Cost.** `unfinished` now verifies one proof for each paid key in the directory. Version 0.2.0 ignores the new files.
