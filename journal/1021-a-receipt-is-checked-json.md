# 1021. A receipt is JSON that is checked field by field

A pre-confirmation has the sender and the payload, and says nothing of settlement. A settlement proof has an id and no payload. Both are binary, so a merchant had to explain to an auditor how two files fit together.

| option | verdict |
|---|---|
| A new binary format | It cannot be read without our program. |
| Text or HTML beside the proofs | Nothing ties the text to the proofs, and a page must defend itself against the payload. |
| **JSON with the proofs inside** | Chosen. `verify` makes the readable fields again from the proofs, and refuses any that differs, is unknown or is repeated. |

The receipt keeps the signed transaction and not the certificate. A settlement proof does not rest on that, and retired keys can forge one.

**When it settled.** We first took the time of the proof's round. But the stand-in proves a batch by its newest round, so a receipt that was made a year later said that the payment had settled a year later.
The command now also looks for the first round that reaches the batch. The settled log only grows, so that round needs no second path.

**Payloads** are the senders' text. JSON escapes only the ASCII controls, which leaves characters that reverse or hide text in an editor. Those are escaped too, and the value is still exact.

**Exit codes.** Scripts take 0 from `verify` to mean "paid", and 7 to mean "pay again". So the fingerprint has a flag: if `verify committee.json` succeeded, a committee file would pass for a payment.
For the same reason an absence proof is refused among other files.

A committee file with a byte order mark is still refused, with that cause, because three verifiers and their vectors must agree on which files are valid.
