# 1041: A payment has a key, and files that are written once

## The problem

Someone who tried the SDKs as a new merchant had to copy 310 lines of the checkout example to pay safely, and only in JavaScript. The guides' own programs saved a transaction
and never read it back. The example knew a payment by its payload, so it needed a `close` call, and it was safe only within one process.

## The options

| option | why not |
|---|---|
| Derive the salt from the key, and store nothing | The id covers the expiry too, so a retry after a restart would be another transaction. |
| One append-only file, or SQLite | Processes would need a lock, which Node lacks, or each SDK a native dependency. A torn last record cannot be told from a damaged one that was sent. |
| One file for each key, replaced by renaming | Two callers that both find an attempt dead would each sign and send a replacement. |
| One transaction for each key, for ever | Simplest. But a crash that outlasts the minute of a transaction's life would make the caller invent a second key, and remember it. |
| One file for each attempt, made by a hard link | Chosen, and the only one built. The link is a compare-and-swap, and the file is whole or absent. |

[The specification](../docs/spec/wallet.md) has the argument.

## Smaller decisions

- **`pay` never says "not paid".** With a second caller, that could be false a moment later. `cancel` says it, after it has won the next attempt's name for a tombstone.
- **The ledger is asked while the members are.** Our first plan asked it after `submit` gave up. With a silent committee that takes the call's whole time, so no call would ever have found a forced payment.
- **A key is stored in hexadecimal, and not hashed**, so that `unfinished` can give it back. That limits it to 100 bytes.
- **A transaction that is dead before our own clock has passed its expiry is not replaced.** The clock is behind, and the loop would write a file each second.
- **The merchant's check makes the caller name the sender**, or say that anyone may pay. A forgotten argument is an error.

The market maker keeps its own file of quotes. It saves 200 with one sync, and must not send an old quote again.
