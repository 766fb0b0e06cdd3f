# 2500. A wallet with no files

## The problem

Nine of the known ways to a wrong answer were the wallet's. Each was a copy of its directory that it did not know to be old: a snapshot, a standby, a backup from before the first payment, a wrong clock.
Every fix had added a rule (an identity, a tally, a note outside the volume, a search of the log), and left a narrower case. Servers with no shared disk could not pay at all: two containers paid one order twice.

The cause was one line. An attempt's expiry came from the clock, so one payment had a new id at each signing, and only the files tied those ids together.

## The options

Only the last was built. The sizes are computed, at 32 bytes a key.

| option | verdict |
|---|---|
| The committee remembers (sender, key) for a day | An older backup still pays twice. The index has 110 GB at 40,000 a second, and 690 GB at 250,000. A joiner must read a day of log. |
| The same for a class with a quota | The ledger cannot know that a key is taken, so forcing breaks. A new flag would mend that, but the contract refuses new flags. |
| The same bytes, with a lifetime of a day | Live ids would take 100 to 200 GB of memory at 40,000 a second, and "not paid" would take a day. |
| Nonces | The wallet must remember which nonce a key had, which is the same state again. |
| Every application skips a repeated reference | The runner-up. It needs no time, and catches a changed payload. But "paid" becomes a server's word. We keep it as a second line of defence. |
| **The same bytes, on a fixed schedule** | Every answer is a proof, and no server changes. [The rules](../docs/spec/wallet.md) fit on a page. |

The price is that a payment carries its own time, and **a caller who computes the deadline afresh at each retry pays twice**. No wallet without state can prevent that: to it, a retry of a forgotten name is a first call.
So no constructor reads the clock, a wallet has no shortcut that makes an order, and `larkspur order` never replaces a file.

## What building it changed

- **Asking could pay.** `fate` sent the signed bytes for an absence proof at every poll. Now it waits for a round that decides them.
  That broke something that we had not foreseen: the same request was what moved the stand-in's rounds past a ledger-only expiry after an outage (G25). Letting a look-up by id do so would have been a new rule of the ledger's clock, and would not help with ledgers that are running.
  So the client asks about an empty transaction with that expiry, by a throwaway key.
- **An order has a checksum.** One flipped bit in a database would otherwise be a valid order, and a second payment. For the same reason an id is put in one case before it becomes a name, and a UUIDv4, whose "time" is random, is refused.
- **The step is not in the salt.** With it, two orders that differ only in their step would always both be paid. Without it they share their first attempt, and such a pair is nearly always one debt.
- **An attempt is sent whatever the clock says.** We first meant to wait until it was within the network's lifetime. A clock that is ten minutes slow would then let every order lapse. Members know the time, and an early attempt costs one refusal.
- **The ledger is not asked until the members have had their turn.** The old wallet asked after 1 s. At 5,000 orders a second, a change of leader would start thousands of polls, each costing more than a payment. Now the first question comes with the first refusal, or with the forcing, and 32 are asked at a time.
- **A wallet remembers, in memory, which attempts are dead.** A client keeps 16 searches of the log. On Ethereum an order with more dead attempts than that, whose searches outlast a call, would otherwise begin again for ever.
- **Python's unknown outcome has no transaction.** It is a subclass of the old `Unknown`, so that a ported loop cannot fall through to "not paid". But one attempt's fate says nothing of an order with more tries.
- **One member's refusal must not end a call.** When Python's first submission got a short deadline (2502), its last refusal could be a single member's `token_expired`, which would have stopped the forcing. It was found by reading, and has a test.

## A key in a KMS

We wondered whether a signer with random nonces changes an attempt's id. It does not: the id is the hash of all but the signature. A test pays and forces one order with five different valid signatures, and finds one position.
The same fact lets a stream name its next transaction before the last is signed, so many signatures can be under way at once. Each remote signature is verified, as a KMS that is set to prehash gives one that members would refuse.

## The payments example

Any new syntax changes the state of a log that already holds it, since its outcome was `malformed`. A stranger could send it between a release and the last upgrade, and copies would differ. So the issuer turns references on with a command.
They are kept beside the balances under longer keys, so the directory's format and every old state hash stay the same.

## Under faults

The fault player's two payers ran for 48 s against `larkspur dev`, were killed four times, and saw the whole committee frozen twice. Its judge found 211 orders settled once each, 44 of them by a later attempt, and 637 answers "paid" and 94 "lapsed" all true.
The full run `customers` has not been repeated since this change.

## What is left

An order cannot be closed early, a late call waits for the next attempt, and outcomes need the network. An attempt that expires while the committee is silent still blocks an order that is not ledger-only.
