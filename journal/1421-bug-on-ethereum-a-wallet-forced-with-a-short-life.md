# 1421. Bug: on Ethereum a wallet forced with a short life

**Found by** a review. Rust's `Wallet::force` signed for a minute, which is five blocks, where the guide asks for the greatest lifetime. Python and TypeScript cannot force there.

**Cause.** One default served both `pay` and `force`.

**Fix.** Unless the caller has changed `lifetime`, it signs for the pinned committee's limit, as `larkspur force` does.

**Test.** `on_ethereum_a_wallet_forces_with_the_greatest_lifetime`, against a scripted contract.

**Cost.** Cancelling such a payment takes four minutes longer by default.
