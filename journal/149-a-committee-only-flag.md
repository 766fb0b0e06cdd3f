# A committee-only flag makes the expiry a deadline

## The problem

The ledger checks a forced transaction's expiry when it takes it, and the committee absorbs it when the round has closed. With rounds
of 15 s, a deposit that lived 1 s was executed 13.8 s after its expiry. In production a round lasts 12 minutes. So a member that is sent a
quote can keep it, watch the price, and force it or not. Our own market maker said that a quote "can no longer get a position" after its expiry.

## Options

| option | why not |
|---|---|
| Void a forced slot that has expired when it is absorbed | Nearly all have, and a committee could censor by waiting. It breaks forced inclusion. |
| Only the sender may force, with a second signature | A merchant could no longer force a customer's payment, and every forced slot would carry two signatures. |
| Each application skips late entries | It works, and the guide describes it. But the sender must trust every application to do so. |
| **A signed flag that the ledger refuses** | Chosen. It is the mirror of ledger-only, and the sender decides for each transaction. |

## Every way to a late position

| way | what closes it |
|---|---|
| `Force`, `POST /v1/forced`, `larkspur force`, each SDK's `force` | All end in `LedgerState::force_if`, which refuses (G7). No SDK forces by itself. |
| Clearing the flag | The signature and the id cover it. |
| Both flags at once | That is malformed, and Rust's `Via` cannot express it. |
| A quorum sequences it late | The ledger refuses the batch (G5), and verifiers refuse the pre-confirmation. |
| A quorum claims that its slot is forced | The ledger refuses the batch (G4). Verifiers that have the transaction refuse the pre-confirmation. |
| A round that holds it | The inbox does not decode. |

A pre-confirmation without its transaction does not show the flag, so a Byzantine quorum can make one that verifies. It is false like any other, and ends in evidence.

Its fate follows the usual rule. It cannot be forced, so the round need not close after its expiry. But a round that settles a log time past the expiry
closes at most 2 s before it, so a third case in four verifiers would have gained almost nothing.

The transaction's version stays 1. No valid transaction changes its bytes or its meaning, and an older verifier refuses the new flag as malformed.

## What is left

The deadline is in log time. A block that is proposed just before the committee stalls keeps its log time, and is seen only when the committee returns.
The simulator and the audit send no committee-only transactions.
