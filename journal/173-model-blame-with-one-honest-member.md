# Model blame with one honest member

## The problem

The rules for early certificates ([172](172-sign-early-with-the-order-vote.md)) make two kinds of claim. With at most f faults, early certificates agree with
the commits and halt nobody. With any number, evidence never names an honest member. The voting model had one Byzantine member and no headers, so it could check neither.

## The options

1. **One model, with a log and tentative headers for each member, and one to three Byzantine members.** The voting model already has 3 million states
   for 3 views and 3 blocks, and each member's log would multiply that. Not built.
2. **Split by the claim.** Built.

*Agreement and halting* stay in the voting model. An early share changes nothing that the voting rules read, so every member sends each share as soon as it may, and that
needs no new step. A log may lag by any amount, so it needs no state: every commit is tried as a tip, with every run of tentative headers above it.
That takes the model from 3.0 to 4.2 million states.

*Blame* is a claim about one member, whatever the others do. Three Byzantine members of four are a quorum, so they can show it any QC, TC or commit. Each can also act
as an honest member would, so this covers one and two. The new `evidence` model therefore has one member and an environment that offers it everything.

Both are held to the production `Signer` in every state, as in [122](122-hold-the-model-to-the-real-signer.md). The second is also held to the production
`Evidence::verify`, with real signatures and with every header of the rival's chain tried as the opening.

## Results

| `larkspur-model` | states | time on 6 shared cores |
|---|---|---|
| `voting --views 3 --blocks 3 --wipes 1 --early --check-signer` (the tests run this) | 4,228,991 | 25 s |
| `voting --views 3 --blocks 3 --wipes 2 --early` | 13,375,492 | 36 s |
| `voting --views 3 --blocks 4 --wipes 0 --early` | 18,539,168 | 61 s |
| `voting --views 4 --blocks 3 --wipes 1 --early` | 36,793,959 | 138 s |
| `evidence --views 3 --headers 3 --timeouts 1 --check-signer` (the tests run this without the signer, and with it but no timeout) | 799,090 | 68 s |
| `evidence --views 3 --headers 3 --timeouts 1 --old-disk` | 20,003,859 | 62 s |
| `evidence --views 3 --headers 4 --timeouts 0` | 535,477 | 2 s |
| `evidence --views 4 --headers 3 --timeouts 1` | 3,400,951 | 10 s |

No promise was broken. The tests leave out 6 rules of the first model and 19 of the second in turn, and require a named promise to break.

Two rules are not needed against framing. That no tentative header has a TC is needed against halting. That none is above the recorded QC is not needed
at all, as C8 asks the same of each share. It stays so that the height which a member reports (R7) never runs ahead of its QC.

## What it does not cover

- Headers have no entries, so the duplicate check across tentative batches is left to the simulator and the fuzzer.
- An epoch is only its last header. Nothing models a second committee.
- A member with an old disk is the Byzantine member until it notices (R2), and a wiped one after that. The `evidence` model checks only that it does notice.
- R7 is checked as what one member reports, and not as a quorum's answers over time.
- Liveness is checked only as "no commit halts a member". That an early certificate forms is not promised.
- The signer takes on trust that a tentative header's block is under a QC, and that a TC is the one in the checkpoint. `Safety` sees to both, and the models do not run it.
