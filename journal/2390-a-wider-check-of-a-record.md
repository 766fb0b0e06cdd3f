# 2390. A wider check of a record, and leads

An independent tester extended the rig of [2298](2298-the-last-check-of-a-record.md), and ran it on `645bbfc3` with new seeds: six records on the stand-in, two on a local chain, and scripted drills.
They hold 2,432,646 submissions, 352 faults and 21 changes of committee. No position was lost or moved. The checker caught each of 23 alterations of a record.

| promises | which |
|---|---|
| 164 held, some only in part | D26 and N102 among them, though [2249](2249-bug-an-expired-repeat-is-refused-as-overloaded.md) is open. The runs did not aim at the known issues. |
| 4 were broken | B14 ([2331](2331-bug-restarts-in-a-brief-jump-took-log-time-along.md)), D27 and N144 ([2330](2330-bug-a-wiped-member-said-no-seat.md)), N112 ([2372](2372-bug-verify-took-a-file-that-names-another-contract.md)). |
| 6 missed a time limit | D25, D42, D65, D68, N34 and N128. The cores were under 10% idle, which is the likely cause. |
| 61 were not checked | Among them latency, and all that need 31 members, power cuts or S3. |

## Leads that testers had no time for

- Python's `submit` took up to 51 s on starved cores. By the code, its deadline of 30 s starts only after admission.
- By reading, a plan that seats a quorum of spares during a brief jump of the clocks may take log time along, as in 2331.
- Without `head`, `archive verify --to` lists nothing after the first bad chunk. Its exit code is right.
- `tools/archive-faults.py` failed once in `forgets`, where `verify` listed a round that pruning did not need. The logs suggest a race in the tool. Its later phases passed in a run of their own.
- Settlement stood still for three rounds while a restored ledger repaired old batches, in two of three runs on shared cores.
- On a pruning stand-in, `status FILE.lktx` says only `certified` of a settled transaction, and `receipt --wait` says `pruned` of one that `fate` finds dead.
- By reading, a wait for the fate of a wallet's placeholder may never end, and waits on five rounds behind a slow provider may evict each other's searches.
