# 2394. Bug: evidence against a pre-confirmation above a closing header did not verify

**The fault.** A client that found a false pre-confirmation took the settled header of its height as the rival. Above the epoch's closing header, that header is of the next epoch.
The two have different signers, so the evidence failed with `wrong_epoch`. `larkspur evidence` and the follower already used the closing header. The three SDKs did not, nor did `status --wait`.

**The fix.** Where each SDK builds evidence, the closing header takes the place of a rival of a later epoch. Three neighbours were of the same kind:

- Rust's `check` refuted by the first rival that a look-up found, which could be the same id in a later epoch. That names nobody, so it now comes after the settled header of the same height.
- Once a client had learnt the closing header, Rust's `check` and the others' `settle` called the pre-confirmation merely invalid. They now give the evidence, so the answer does not depend on which came first.
- TypeScript's `Client.upgrade` took a member's proof of the same position, of any epoch. No test covers that call across epochs.

**Left.** If a client has learnt a false closing proof, and the ledger's log goes past it in the old epoch, the client calls the ledger's header false, and builds no evidence. That takes over f faulty members.
