# 1000. Signers answer only for what they must keep

[821](821-signers-answer-for-256-headers.md) left one wrong answer. Verifiers held every signer to 256 headers, but members fetched them only if the greatest lifetime was at least 256 s.
Under a shorter one, a real replica that had started midway was named for a history that it never saw (`framing.rs`).

| option | result |
|---|---|
| Keep 256 batches under any lifetime | Sound, and one line. But the tests of pruning and of midway starts make fewer batches than that, so all would silently stop pruning, unless their loads changed. |
| Give no share until the log is 256 past its start | A committee that needs the member stops for good, as it holds at most 200 uncertified batches (R8). |
| A look-back of one batch for each second of the lifetime | Honest vouchers span up to 200 batches, whatever the lifetime. Blame would still need a rule of its own, and members' rules would change too. |
| Refuse short lifetimes | `df182bc1` accepted them, and its networks must open. |
| One number for members and verifiers, `Committee::lookback` | Chosen (A6). The conflict still verifies, and names nobody if it lies too far below both signed headers. |

We first meant to name nobody for any claim with a voucher. That gives away too much: a member that signed the *lower* header itself has seen all above it. So the usual case, a false
pre-confirmation against a settled header that happens to have a voucher, still names its signers.

Writing the rule as a distance showed a hole under the default lifetime too. A voucher and an opening were each limited to 256 heights, but an opening is measured from the vouched header, so the two
reached 512 back. A6 measures from the signed header. The vectors have both edges, for all three verifiers.

The price is paid only by networks with a short lifetime: [a Byzantine quorum can hide behind vouchers](../docs/threat-model.md), as [710](710-a-review-of-the-history-bound-and-the-changed-tests.md) feared.

## The fuzzers

Entry 821 had moved them to a lifetime of 250 s, so that a log of 20 batches could still start midway, and they no longer met the default at all. They have 300 s again.
One run in 16 of `hostile_caller` keeps the short lifetime and its short log. One in 64 starts midway in a log of 270 batches, and a planted bug that ignores the look-back must be found there.
At first it was not: those runs never synced, and so stopped at the 64 batches of one write. They now sync, and then try to derive below the floor, as do some short runs.
