# 543. Two of the reviewer's ideas were tried

[Journal 409](409-a-review-of-what-we-called-impossible.md) listed ideas that nobody had built. We made prototypes of two, and kept neither.

## A clock that is wrong at the ledger's start

**What we built.** A new slot no longer confirmed the clock (G25), and a round's close was no longer raised to within a lifetime of its latest expiry (G11). We ran the clock's unit tests, and a real ledger with a shifted clock.

| case | result |
|---|---|
| The known issue's test: a year ahead, and put right after one round. | Forcing works again. |
| An honest sender, while the clock is an hour or a year ahead. | It is still told `expired`. |
| The committee is silent, and the clock stays wrong. | An hour is believed at the first round, and a year at round 2,628 of a minute each, as the jump has lasted. Forcing then fails as before. |
| A true outage of a year. | The next round closes a year in the past, so `forcing_works_at_once_after_an_outage_of_any_length` fails. |
| A transaction that expires in a year gets slot `3:0`. Rounds close for over a lifetime, and the ledger restarts. | A look-up answers `not_found`. **Once the clock fits its expiry again, it gets a second receipt, for `7:0`.** |

The last row breaks G9, and is worse than the bug. A start and a look-up both find slots by G11's bound. They would need a durable list of the rounds that break it, and every member would have to keep those ids until they expire, at a stranger's choice.
With that the idea would shorten the fault after a large error that is soon corrected. It would not remove the wrong answer.

## One file of a fork that has only early certificates

**What we built.** Only the check, on real blocks and ballots, with no signatures, formats or calls. It walks from a rival ballot down its blocks to the height of the file's block, and reports a conflict if it arrives at another block, in the same view.

| what the member supplies | conflict found |
|---|---|
| A rival ballot two heights above, with its blocks. | yes |
| A ballot of the file's own chain. | no, rightly |
| The rival ballot, with blocks missing. | no |
| A rival ballot below the file's height. | no |
| A rival chain of a later view. | no |

So the reviewer was right, against the last step of [443](443-two-qcs-would-name-an-honest-member.md): one member's QC and blocks can show such a fork. This is not impossible, and it is not built.
A header already commits to its block, through the ballot in its checkpoint, but a merchant's file lacks the checkpoint. The file would have to carry it, members would have to keep and serve their uncertified blocks, and all three verifiers would have to read blocks and votes.
The evidence would name nobody. It would also miss a fork across a handover, so the known issue would narrow and stay.
