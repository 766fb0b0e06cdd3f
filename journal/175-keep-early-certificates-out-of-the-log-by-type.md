# 175. Keep early certificates out of the log by type

## The problem

An early certificate must never reach the ledger, a follower's log or a member that is catching up: its signers may abandon it, so it vouches for nothing.
Clients want it, and some want a final one afterwards. And evidence against it [sometimes needs an opening](172-sign-early-with-the-order-vote.md), which a merchant should not have to understand.

## What we chose

**Two types, and not a field.** With a `kind` in `CertifiedHeader`, every reader of the log would have to remember a check. So `CertifiedHeader` cannot
represent an early certificate, and its decoder refuses one as `not_final`. `ConfirmedHeader` is either kind, and only pre-confirmations and claims hold one. Python
and TypeScript have the same two types. Look-ups return pre-confirmations, so there each SDK checks the kind, as does the audit (`final_when_due`).

**The kind is chosen for each request**, and not for each stream, so that the field is the same in gRPC and HTTP. `early` means whichever comes first.
A member then never has to promise a certificate that may not form.

**Upgrading is a look-up by position.** A call of its own would have had to be added to members, followers and the ledger. A feed from the header's height
would also do, but a member serves only 64 feeds. The path does not change, so a client with many swaps certificates from one feed.

**A conflict with no culprits still verifies.** We could have refused such a file. But it proves that more than f members are faulty, which is the moment to stop
accepting payments, and the watcher must raise its alarm whether or not it can name anyone yet.

**The tools fetch the opening.** Views never fall, so they search the chain for the first header past the early one's view. Before that they
compare the chain's header at the early one's height. If it is the same, its final certificate replaces the early one. If it is of no later view, the two need no opening.
Otherwise the opening is no higher than the early header, so it conflicts with it by itself, and the file needs no path.

The file has no form for an early certificate and a bare TC (rule A2). Nothing would write one, and it would be a third form in every verifier. A2 applies to the TC in an opening.

## What we got wrong

- Our first form of evidence took the opening as a certified header whose parent ranks below the early one. Review showed that it names nobody if the opening has no certificate,
  or if the fork is inside the view. The opening is now a bare header with a path into the rival's history.
- The search first asked only for the lower of the two heights. If the early header had settled and the secret rival was lower, it named nobody.
  `either_side_of_a_fork_can_supply_the_culprits_and_a_short_chain_cannot` covers both sides.
- A watcher kept one claim for each height, so an early one hid the final one that came later. The final one now replaces it.
