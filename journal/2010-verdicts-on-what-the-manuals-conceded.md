# 2010. Verdicts on what the manuals of 0.2.0 conceded

**Found by** a review of the release's documents. It listed 30 places where they promised less than the requirements or 0.1.0, and 20 where they disagreed.
We judged each by reading today's manuals, the changelog and the fixes' entries, and the code where those left doubt. We ran nothing.

*Newly listed* marks a bug that had no line in the known issues. Most now have an entry and a test. The two on Ethereum and the leaver's code are [at their end](../docs/known-issues.md#suspected-or-not-yet-shown-by-a-test), and still have none.

## Concessions

| subject | verdict |
|---|---|
| Lost and old disks beyond f | The loss cannot be prevented ([1619](1619-what-stays-open-for-members-and-evidence.md)). The halts that follow are known issues. |
| Forced transactions settle beyond a gap | No bug. Closing the gap would revoke pre-confirmations. |
| Latency in bursts, and just after restarts | The second is fixed, by the simulator's measure ([1924](1924-bug-members-that-rejoin-kept-the-quorum-waiting.md)), and its excuses are deleted. Bursts are a known issue. |
| Requests without an answer | Half-closed and surplus connections are answered ([1652](1652-bug-a-half-closed-request-was-never-answered.md), [1952](1952-bug-a-surplus-connection-was-closed-unanswered.md)). A member that is cut off cannot know the outcome. |
| An early certificate may name nobody | That cannot be prevented against a whole quorum. A fork that one file does not show is a known issue. |
| Forcing can be denied | Restarts no longer do it ([1555](1555-bug-a-ledger-that-kept-restarting-closed-no-round.md)). Many addresses and a wrong clock are known issues. A sender chooses whether its transaction can be forced. |
| Stale denials, and halts | A denial now asks a quorum ([1602](1602-bug-a-paused-member-denied-from-its-old-log.md)). A paused machine's status, a full segment and fast clocks are known issues. |
| Old copies that nobody notices | Narrowed to a ledger on a new machine with no quorum ([1800](1800-bug-the-run-note-died-with-a-boot.md)), and a member that nobody can expose. A follower that is behind denies nothing. |
| Data that both of the ledger's disks lack | Bytes that are nowhere cannot be rebuilt ([1740](1740-a-second-review-of-what-we-called-impossible.md)). A member that waits for them is a known issue. |
| The order of sending | Only a signed order survives a Byzantine member ([610](610-a-transaction-names-the-one-that-it-follows.md)). Streams with short lifetimes are fixed ([1657](1657-bug-a-busy-stream-with-a-short-lifetime-broke.md)). |
| Conflicts beyond the look-back | Forks now name their signers ([1611](1611-bug-a-quorum-hid-a-fork-behind-vouchers.md)). A conflict within one history does not: newly listed. |
| Conflicts between epochs | They make a file, and honest members ban nobody ([1617](1617-bug-positions-in-two-epochs-made-no-evidence.md), [1612](1612-bug-honest-members-banned-each-other-after-two-closing-proofs.md)). That the file names nobody is newly listed. |
| Retired keys | An online till is protected ([1885](1885-bug-retired-keys-fooled-an-online-till.md)). A verifier that hears from nobody honest cannot be. |
| A follower serves again after a fork has settled | No bug. Its answers are the settled log's, and the alarm stays. |
| Deleting a member's data | It never makes the member sign twice. The runbook now says that first, and links the losses beyond f to their known issues. |
| Ids that the ledger has pruned | Fixed by a search of the log ([1413](1413-bug-a-fate-rested-on-a-servers-word.md)). Two excuses were left, and are deleted. |
| Retention on a filling disk | It yields so that confirmations go on, and loses nothing. With the stand-in, a dead archive no longer fills members' disks ([1461](1461-bug-a-dead-archive-filled-every-members-disk.md)). |
| A faulty member holds up striped posting | Fixed ([1559](1559-bug-posting-believed-what-it-had-not-verified.md)), and the threat model's excuse is deleted. It can still halve the rate: newly listed. |
| A full mirror stops its member | No bug. Voting on would break the promise that either disk has everything. |
| Ethereum takes over two rounds | Still so, as finality comes on top: newly listed. |
| Ethereum needs at most f faults | A limit of the released contract, which sees only headers ([1516](1516-verdicts-on-ethereums-limits-and-leads.md)). |
| Ethereum's archives, followers and nodes | A lagging node is a known issue. Rust gets a forced proof past a lying follower ([1342](1342-bug-a-lying-follower-withheld-a-forced-proof.md)). Python and TypeScript do not: newly listed. |
| A restored ledger | It catches up unaided ([1225](1225-bug-a-restored-ledger-never-read-its-archive.md)), and can sign again only what left while no quorum answered ([1220](1220-bug-a-restored-ledger-signed-a-served-round-again.md)). The excuse is cut down to that. |
| Answers to repeats, and a leaver's code | The answers are true of the id ([1274](1274-bug-a-member-wrapped-a-damaged-signature-in-a-proof.md)). `shutting_down` from a leaver that runs on is newly listed. |
| Honest leaders lose their terms | Throttling by pings is fixed ([1927](1927-bug-a-far-quorum-made-a-lane-look-late.md)). Bursts are a known issue. A handover after a restart is deliberate, and lets that member vote sooner. |
| A faulty source costs 9 s | No bug. It is a figure for what was vague. |
| Reserved capacity after growth | The ledger still sizes it once, at its start: newly listed. |
| Joiners without safety states | Fixed ([1605](1605-bug-voters-took-a-plan-whose-joiners-could-not-sign.md)). No excuse was left. |
| The rate for clients without a token | No bug. It is a setting, and the refusal is explicit. |
| What was called impossible | The merchant's lone file is a known issue again. The two choices were fixed ([1203](1203-bug-old-disks-contradicted-a-settled-confirmation.md), [1220](1220-bug-a-restored-ledger-signed-a-served-round-again.md)), and the rest was reviewed ([1740](1740-a-second-review-of-what-we-called-impossible.md)). |

## Contradictions

| subject | verdict |
|---|---|
| A restored ledger's halt was not a known issue | It is fixed, and the page of promises now says so at its top. |
| No wrong answer was said to be known | That sentence is gone, and the list begins with them. |
| Final certificates always name f+1 | The promise stands. The README, the threat model and the page on evidence link to the two cases that miss it. |
| Forcing in two rounds, or 31 minutes | The promise stands. The README links to Ethereum's miss. |
| A wipe is safe, or not harmless | Safe within f. The runbook is reworded. |
| Whether the ledger forgets ids | It does, and `fate` finds them all the same. The Python guide says both. |
| A full disk shortens the ledger's retention | A fate no longer depends on the retention. G28 now has the full disk. |
| Never restore the ledger, or use any backup | `ledger restore` takes any backup, and a plain start must not. All three pages say so. |
| A follower's data needs no backup | True within f. Its manual now says when it may be the last copy. |
| A code's meaning never changes | `expired` and `pending` were said falsely, and were brought back to their meanings. `shutting_down` is listed above. |
| A full round refuses, or closes early | It closes early, which refuses less. D39 and D45 now say which rounds they mean. |
| Over f lost safety states | Up to 2f recover. The threat model said that only once, and now does in both places. |
| The order of starts | Any order works. Members wait for the ledger, which is a known issue. Two stale figures for the ledger's wait are deleted. |
| When a restarted member votes | At once, also at its first restart ([1614](1614-bug-a-first-start-used-up-the-handover.md)), and within a term if it restarts often. The manuals agree. |
| A follower after an alarm | It stops until the fork's epoch has settled. Both stale sentences now link to that rule. |
| A slow source keeps a reader behind | Only a reader with one source. The advice to name just one now says so. |
| "Dead" by a proof, or by a follower's word | No server's word is taken ([1413](1413-bug-a-fate-rested-on-a-servers-word.md)). Both pages say what is verified. |
| A bucket may delete old batches | Naming culprits needs them, so the archive's manual now forbids deleting the last copy. |
| Old proofs under a later committee file | Settlement proofs verify ([1881](1881-bug-a-later-committee-file-could-not-finish-a-payment.md)). A pre-confirmation needs the earlier file, as the guide now says. |
| The current committee file, or the first | Nodes and operators keep the first, and clients may pin any. The advice of `wrong_network` is for clients. |

## One that our fixes made

D96 says that a member prunes only what its archives have, however full its disk is. Since [1461](1461-bug-a-dead-archive-filled-every-members-disk.md), one with a filling disk also prunes what the stand-in keeps. We have not reworded the promise.
