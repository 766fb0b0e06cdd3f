# A restored ledger signed a served round again

**Found by** the test of restores, once ([900](900-an-outside-check-of-epochs.md)), and again by an independent tester with old copies and no archive.

**How it showed.** A client got round 1 settling height 14. The ledger lost both directories, caught up from three of four members, and signed another round 1, settling 23.

**Cause.** A round was served as soon as it was on the ledger's disks. A catch-up ends with any quorum, which need not include anyone who had that round.
The threat model called this impossible to prevent, and the test was eased to fit. It is impossible only while no quorum answers.

**Fix.** One rule for rounds and receipts, release (G22h). They form one sequence, and one position says how far that may leave. Every answer waits for that position.
Members first get a draft, which is signed under a tag of its own and so is no proof. An old copy takes drafts back, and signs their rounds, which gives the same bytes because Ed25519 is deterministic.

| option | why not |
|---|---|
| Give members the real round first, as receipts were | Members serve their newest round to clients, and a faulty one can show it to anyone. It is also what caused [1221](1221-bug-a-late-member-stopped-a-ledger-that-had-caught-up.md). |
| Unsigned drafts | A faulty member could make one up, so it would take f+1 equal copies. Two quorums share only one honest member. |
| Wait for a quorum without a bound | Forcing must need no member. |
| Keep the old bound of 500 ms | A pause or a slow disk of two members outlasts it. The promise of two rounds leaves half a round, and clients wait for 30 s, so it is now 5 s. |

These were judged by reasoning, and not built. One guess was wrong: we first meant members to be upgraded before the ledger, but the manual has the ledger first. So while the upgraded members that are present are no quorum, the ledger treats the others as 0.2.0 did. We first counted against the whole committee, and a tester showed that one old member and one dead one then made every release time out.
The same tester took a ledger back to 0.2.0, which then refused every member that held a draft, as their signatures covered it. A member now signs its draft only if the challenge says that the ledger knows drafts.

**Tests.** `no_answer_holds_a_round_or_a_receipt_before_a_quorum_has_synced_its_draft` tries 15 kinds of request, and `an_old_copy_signs_what_had_left_in_the_same_way_though_members_hold_only_drafts` the way back.
`the_ledger_prunes_by_the_archive_and_is_restored_from_it_with_any_backup_or_none` again requires the round that a client was served.

**Cost.** A round is final one round trip and one sync of a quorum later, and requests that hold the newest round wait for that. When a quorum falls silent, the next round or receipt waits 5 s, where a receipt waited 500 ms.
While no quorum answers, a faulty member can make each wait that long. Members sync once more for each round. `ledger-seen` has version 2, and version 1 is read as it is.
