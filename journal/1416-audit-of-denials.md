# 1416. An audit of denials

A denial needs evidence that whoever gives it has seen all that could refute it. We searched servers and clients for each code, and the Rust client and the users' commands for each dropped error. This is by reading.

| who says what | its evidence | held by |
|---|---|---|
| A follower's settlement port: `not_found` | It was level with the ledger before it looked. | The type `Level` |
| A member or follower: `not_found` | It was not behind before it looked, and has all that it confirmed early. | One function, `lookup` |
| The ledger: `not_found`, or an absence | Witnesses have had their time, the slot was read before the tip, and no pruned batch could hold the id. | `found_after_start`, `check_not_forgotten` |
| Any server: `pruned` | Its own oldest height, and every archive's "missing". A failed read is `internal`. It claims only that this server cannot say. | `Archives::read` |
| A member: `expired` | Log time has passed it, and the member is not behind. | `Shared::expired` |
| Any server: `void` | The batch itself. | |
| Forensics, alarms, payments: `not_found` | Nothing. Each says only "not here". | |
| An SDK: no such transaction, or a refusal for good | More than f members, or a flaw that it sees itself. | |
| An SDK or command: dead | The ledger's signature, or a finalized block and a search of the log. | The type `AbsenceProof`, without which there is no `Dead` or exit code 7 |
| An SDK: this slot is not passed | The block that had the slot. | The type `OnContract` |
| A wallet: cancelled | Its mark, no later file of the key, and every earlier attempt dead. | One function, `claim` |
| A wallet or command: damaged | The network or the signature is wrong. | `verify_signed` |
| A command: invalid | A check that failed by the proof's own epoch, or a quorum that knows no such epoch. | One function, `learn_epoch` |

## What it found

Entries 1400, 1404, 1405, 1407 and 1410 to 1413 are of this kind. So are these three, now fixed:

- `evidence` dropped the error of its fetch of closing proofs, and exited with 3 for a true file. `a_later_epochs_proof_is_not_called_false_because_no_server_answers` now runs it.
- `settle` took a failure of the Ethereum node for "this is not that transaction's settlement proof". It now reports the failure. No test shows this.
- A ledger that had missed a change refused to judge a transaction within the raised limit, as `oversized`. It now says that it may still settle. No test shows this.

The other dropped errors lead to a retry, to "unknown", or to evidence that names fewer members. Two choices stay:

- Offline, `verify` exits with 3 for a proof of an unknown epoch, and says that it may be genuine. The guide documents that, and a script must not accept it.
- `fate` and `--again` do without the comparison with a pre-confirmation that they cannot verify. Their answers rest on the transaction alone.
