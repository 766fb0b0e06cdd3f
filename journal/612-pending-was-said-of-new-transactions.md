# `pending` was said of new transactions

## The problem

`pending` means that a member has taken the transaction. The Rust SDK refuses a transaction that no member has room for with the last code that any member gave.
Under overload, with repeats waiting for members' disks, that code was `pending`, and it was given for transactions that had never been sent. On the router's model, with every member saying `pending`, that happened to
67,852 of 150,000.

The TypeScript SDK never refused with it, but made the code up for any call that nobody answered in time. The Python SDK has neither fault: it treats `pending` as doubt, and refuses only with a code that was given for that transaction.

## Options

| option | verdict |
|---|---|
| On `pending`, only demote the member, and give free places first to what is in doubt | A prototype raised the rate under overload from 99,000 to 111,000 a second, while a cache answered the repeats. With no cache, it and two other changes left 17,231 repeats and 12 new transactions unknown, at 58,000 a second. It removes the only brake on repeats. |
| Also end a submission once f+1 members say `pending` | In a short stall that gives up confirmations that are about to come. |
| **Keep the brake, and tell the truth** | Chosen. A code that speaks of one transaction becomes `overloaded` when it is given for another. Nothing else changes. |

TypeScript now says `unreachable`. The harness counts a refusal as `pending` as false, which it did not before.

## What is left

This makes the answer true, and no faster. A repeat that is in doubt can still wait behind newer transactions until its deadline, and then ends as unknown.
