# 2342. Bug: a missing Ethereum node was called a false proof

**Found by** an independent tester.

**How it showed.** On Ethereum, `larkspur-payments run --settled-only` printed its URL, and ended with "a proof is false".

**Cause.** The example cannot be given an Ethereum node. The Rust SDK reports that as `FalseProof(NeedsChain)`, and began the text of every `FalseProof` with those words. Only the command line made an exception. The Python and TypeScript SDKs have no such prefix.

**Fix.** The SDK leaves the words out for `NeedsChain`. The variant stays, as programs match on it. The example refuses the flag on Ethereum before it makes its directory or prints a URL, and says what to do.

**Tests.** `a_missing_ethereum_node_is_not_called_a_false_proof` and `settled_only_is_refused_on_ethereum_before_anything_is_made`.

**Cost.** None.
