# The new features, tried together

Most earlier bugs lay where two features met. So a tester who had written none of these features followed their guides on real processes, recorded what clients got, and checked the record.
All runs had three cores, which were often full, so their times are upper bounds.

## What was added to the tools

- **The audit** reads successions, committee files of version 3, and certificates of ML-DSA. That was written from [the specification](../docs/spec/keys.md), on another library than the product's, and agreed with the vectors at its first run.
- **The fault player** replaces the ledger's key, moves certificates to ML-DSA, and narrows a link until its member takes bare parts. Python, TypeScript and `larkspur pay` pay the same orders, and each report of `reconcile` is held against the settled log.
- **Its episodes for fewer copies** stop the ledger and the archive first. With rounds of a second, every payload is otherwise kept elsewhere before a fault can reach it. Each fails unless members stored bare parts meanwhile.

## What was tried

| what | how much | result |
|---|---|---|
| Orders, `reconcile`, pruning by a marked archive, bare parts, new ledger keys, changes of committee, lost disks and rot | Two audited runs of four members: 170,000 confirmations, 2,097 orders, 286 reports | No order was paid twice, and no report was wrong or incomplete. |
| Old orders, after a raised lifetime, a new key and pruning | Three SDKs, with the first and the newest committee file | All gave the same outcomes. |
| ML-DSA certificates, and four keys of the ledger in ML-DSA, with orders | One audited run: the audit found no violation | **A new client with the first file could not prove its payments**, as a signature carries only two such keys, and no SDK fetches closing proofs for that error. This is open, and it cut the checks of orders short. |
| The guide's advice for a lost key | By hand | **[A wrong answer](2941-an-abandoned-ledger-key.md)**, which is fixed. |
| Lists for `reconcile`, as spreadsheets and people save them | 75 variants | 72 gave the same report. Three with no id were refused. |
| Four copies of seven: disks lost in turn, power cuts, damaged logs, a replaced member, changes of `copies` | Four audited runs, one on Ethereum: 285,000 confirmations | Nothing was lost, and nothing halted. |
| The same, with two Byzantine members and eleven attacks, or one and a lost disk | Two audited runs: 135,000 | The same. |
| ML-DSA and remote signers, with three copies of five, a follower and an archive | By the guides, under load | Signatures of one scheme in the other's place, moves back, and appointments without the present key were all refused. |
| A restart after three of four machines were lost, in both schemes | 40 s, with a window of 20 s | All 307 presented confirmations kept their positions. Three others gave evidence. |
| A restart with only f lost, every flag, and repeated files | | Refused, and the old committee went on. |

## What is slow with fewer copies

The log made 33 small batches a second.

| | batches a second | |
|---|---|---|
| Posting a backlog, after the ledger was down for 90 s | 45 to 100 | One batch to a post |
| The same after 180 s, with up to 40 gathered at once, on loopback | 250 | It took 30 s. |
| After 98 s, on the last build | 270 | It took 18 s, of which the first four passed before it began. |
| A wiped member fetches what it owes | 17 to 53 | Each batch was charged as 64 kB. |
| The same, charged by its size, with 16 at once | 80 | |
| A member repairs a log file that was deleted | 13 | |

The audit gives the ledger 10 s after its own fault, and then wants every batch settled within two rounds. Three of the six runs missed that, though not the one on the last build, and the check was left as it is.
One more run was stopped, as each wiped member owed more than the one before.

We first blamed round trips for the owed batches. A run on loopback was hardly faster.

## Failures that were not the product's

- The player replaced a member while the archive's writer was down, and expected the leaver to be released. It rightly waits (X13), so the player no longer draws that.
- The same run verified the archive 24 s after an outage, and its writer may wait 30 s to try again.

With rounds of 1 s, one batch of 2,524 settled a round late, when a member was wiped 70 ms before a round closed. We did not trace that.

## Not reached

- A truly high load, or more than seven members. Batches were partial because the threshold was lowered.
- Orders on Ethereum, under faults. Replacing a member, and Byzantine members, with fewer copies on Ethereum.
- A restart under load, with fewer copies, or with the audit. Remote signers in the fault player, and the example for a KMS.
