# 1400. Bug: a raised limit made true payments look damaged

**Found by** an independent tester. After a plan raised the payload limit, a new process called a settled payment of 100,000 bytes damaged or `oversized`, in each wallet, in `fate` and in `submit --again`. The command line could not sign one at all.

**Cause.** One function checked a transaction's network, signature and size. The first two hold in every epoch or in none. The size belongs to an epoch, and a transaction names none.

**Fix.** `verify_signed` (`checkSigned` in TypeScript) leaves the size out. Wallets, `fate`, absence proofs, receipts and the merchant's check of a ledger's proof use it. A pre-confirmation is still held to the limit of its own epoch.
The Rust submitter refuses by itself only what no epoch could allow, and otherwise believes `oversized` from more than f members, as the other SDKs did. Wallets and commands ask for closing proofs before they refuse to sign, and a wallet signs only if it has no attempt.

**Tests.** `a_payment_within_a_raised_limit_is_not_called_damaged`, `a_new_client_sends_and_judges_a_transaction_within_a_raised_limit`, and the new `docs/spec/wallet-vectors.json`, which all three SDKs run.

**Cost.** A payload between the limit and 128 KiB now costs a round trip before it is refused. An absence proof of such a transaction verifies, which is true: it is dead.

**Rejected.** To refresh before each check. With no network, that would still call the file damaged.

**A wrong turn.** We also had `force` on Ethereum default to the newest committee's lifetime. An independent tester showed that this fails, as the contract learns a raised limit only when the closing batch is posted. It is the pinned file's again.
`a_plain_force_works_while_the_contract_has_not_seen_a_raised_lifetime` was added after that fix.
