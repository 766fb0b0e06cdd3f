# 409: A review of what we called impossible

An independent reviewer read each argument that no rule can fix a known issue. These hold: a quorum of lost disks, both of journal 209, journal 401, the ledger that keeps restarting, and rules about copies in a lane.
So does that about old copies of both of the ledger's directories, for a lost receipt. Four claimed too much, and the README now says less. **None of the ideas below had been built or run.** [Journal 543](543-two-of-the-reviewers-ideas-were-tried.md) has since tried the second and the fourth.

| known issue | the reviewer's idea | what it would cost |
|---|---|---|
| A quorum's clocks are ahead, or one is put right after an outage. | The two runs that members cannot tell apart differ in the ledger's clock. Let that confirm or hold off a jump. | To hold off a quorum's time for good lets one wrong clock, the ledger's, stop the committee. To hold it off for a while only delays the fault. Confirming alone might end the stall of 30 s. |
| The ledger believes a clock that is wrong at its start. | Give the slot, but close rounds by the last believed time until a batch confirms the clock. Forcing would then work as soon as the clock is put right. | It changes G11, and delays proofs of absence. While the clock is wrong, the ledger must still either say `expired` too early (D28), or take what has expired after a true outage (D2). |
| More than f old disks contradict a *posted* confirmation if the ledger does not answer within 2 s. | Wait for the ledger. | Members cannot tell that from a restart on their true disks. So no committee could restart while the ledger is down, which breaks D10 and D21 with no old disk at all. |
| One file shows no fork that has only early certificates. | If the file named its block, one member's QC and blocks from the other side would prove a conflict within a view. | New formats for pre-confirmations and evidence, in all three verifiers. The evidence would name nobody. |

The reviewer also noted that a limit on the whole committee's bytes a second, shared fairly among lanes, is untried against a lane full of copies.
